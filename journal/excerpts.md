# Excerpts

[Excerpts at each epoch](excerpts-at-each-epoch.md) has changed how slots travel, and supersedes the figures and limits below.

## The problem

A gateway followed the log, and so held the whole state. At 1,000 nodes of 12 drives and 200,000 disks with seven snapshots each, that is 523 MiB of memory and a download of 105 MiB.
After a blackout, 2,500 gateways would have fetched 256 GiB before serving a disk. A filtered log would not do, since applying one disk's event needs the whole state.

## How an excerpt is kept up to date

Only the last option was built.

| Option | Why not, or why |
| --- | --- |
| Send the members, slots or disks whole whenever they change | Every epoch changes the members, which are most of the download. |
| Send the rows that differ from the last push | A gateway that hears of an epoch asks several nodes within milliseconds. None of those has its last push, so each would send everything. |
| **Name each part by a hash of its bytes** | A request lists the parts that the gateway has, and an answer those that it needs. Any node can answer briefly, a lost message needs no rule, and a large excerpt needs no download protocol. It costs 16 bytes a part in each request, and in each answer that changes anything. |

The drives would have taken over 2 MiB by themselves. Leaving out those that the gateway does not use would let a drive vanish without an epoch, while hints still wait for it.
So all are there, without their watermarks and paths, and a node's drives then share one record. A fleet in which every drive had rejoined in another epoch would miss the target.

## Who feeds

Feeding from all nodes would give each 2.5 gateways. But the outcome of a proposal would then pass two links, and a paused guest would depend on two nodes' not hanging.
We kept the voters as the sources, and with them all of the fetcher's timing. The price is their work, which the table below shows. A voter pauses after each MiB of it, so that Raft goes on.
A gateway whose request is refused meanwhile asks the refusing node, and does not wait for its turn.

A refusal still brings entries to a node's own gateway. A standalone one needs one more round trip, and a control link to that node, unless its push comes first.

## What went wrong

The simulator compares every excerpt that is installed with the whole state of that position, by the questions that a gateway asks.

| Bug | Found by | Now |
| --- | --- | --- |
| A client that came before its name was covered seemed never to have lost a connection. Its gateway then reported the end of its revocation, and **let a revoked client in.** | two old stories | A connection is not looked at until the view covers its name. |
| A clone lost its origin when that was removed or renamed, since the cutter had kept the origin's name. | the comparison | It keeps the id. |
| A restarted gateway took "you are ahead of me", which was meant for its predecessor, for an excerpt of no parts. | a seed | That answer has a variant of its own. |
| A disk that came back into an excerpt seemed to have new limits, and got a new burst. | reading | Unknown limits change nothing. |
| All of a host's tokens were one part, which could outgrow a message. | reading | They go with their disks. |

The first and the fourth have one cause: code took a disk's absence from the view for a fact. New code in the gateway must ask `covers` first.

## Figures

The example `excerpts`, on a core of its own in a busy machine. It counts memory at the allocator, with 16 bytes more for each allocation, for a gateway's whole control machine.
**A gateway holds 1.59 MiB, and downloads 0.13.**

| | One voter, for 313 gateways | A gateway | The most bytes to one |
| --- | --- | --- | --- |
| all start | 872 ms | 9 ms | 140,527 |
| another host's disk is created | 2.4 ms | 0.13 ms | 54 |
| 256 snapshots are asked for | 23 ms | 0.13 ms | 3,723 |
| a node leaves | 43 ms | 0.4 ms | 5,423 |
| a zone of 50 nodes leaves | 47 ms | 1 ms | 9,957 |
| 8,192 levellings open | 159 to 219 ms | 0.6 to 0.8 ms | 12,973 |

Since then, a change of slots no longer has the cutter gather a gateway's names again, and a drive's verification no longer has it encode every slot. What that gains has not been measured.

## Limits

A request and an answer each list all parts in one message of 2 MiB. By arithmetic, that allows a host about 25,000 disks, or 8,000 open ones if all have the longest names. Beyond that, its gateway gets no excerpt, and the node logs a warning.

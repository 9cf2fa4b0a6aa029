# Hostile gateways

Every hypervisor has a gateway's credential, and hypervisors run strangers' code. What can that credential do to disks that
are not open to it?

## The problem

An attack from outside, with nothing but that credential, found that it could:

- kill every node with one frame, since a node added 1 to a position that the sender chose;
- stop all ordering, its own revocation included, by filling the one queue of proposals;
- read every disk, by enrolling under the name of a node that joined later;
- make status say that 16 EiB of 8 EiB were used.

The roles were checked everywhere. What was missing was a bound on how much an allowed message may cost, and a rule for what a
gateway's word is good for. So we went through every message that a gateway can send, and asked both questions of each.

## Proposals

**Chosen: nodes first, then gateways in turn, each with a quota and a rate** (`core/group/src/queue.rs`). The quota equals a
proposer's window, so a gateway that keeps the rules loses nothing to it. What exceeds either is dropped, because proposers send
again anyway. The burst was first 8,192. One host then opened 3,000 disks in 1.2 s, but took 8.8 s to close them and open them again,
since that is four events for each. It is now 32,768, and the same takes 1.2 s.

Reading the code turned up four ways around such a quota:

- A voter that does not lead forwarded gateways' proposals as its own. It now forwards them with their origin.
- Repeats were recognised by id alone, and ids are a session and a counter, which the log shows. A gateway could have had a node's
  next proposal dropped as a repeat.
- An owner answers each knock with an event, so a stranger could have used up the owner's quota.
- A hello visits every disk that its host has claimed, so it has a much lower rate of its own.

Refusing more events showed an older fault. A proposer sent a refused event again for as long as it ran, and 1,024 of those would
have filled its window. It now gives up those that its own state shows to be void.

## Frames

With the quotas alone, a revocation took 1.7 s during a flood from 16 links to each of three voters, and opening a disk 1.1 s.
The likely cause was the control thread, which still read and decoded all that was sent, and other requests have no quota at all.

We considered a token bucket for each kind of request, and did not build it. It would drop an honest gateway's snapshot download
as readily as a flood, and each new kind of request would need a price. **Chosen: each gateway has a share of every turn of a thread,
over all its links** (`runtime/net/src/links/share.rs`). Nothing is dropped, and it holds for every lane and every kind of
frame. Both figures above fell to under 0.1 s.

Three nodes in memory, on a machine with a load average near 50 on 32 cores; one run of each. One gateway floods all three
nodes, while a guest of another writes 4 KiB at depth 1 for 3 s, and then an admin asks for a disk's details. Memory is the highest
that any node had reached, so it includes the earlier rows of the same run.

| The flood, and its links to each node | Before | After |
| --- | --- | --- |
| requests for entries, 16 | the command took 2.2 s; 510 MiB | 0.02 s; 38 MiB |
| requests for a snapshot and then for a census, 16 | the command **failed** after 20 s; 1,626 MiB | 0.02 s; 67 MiB |
| pings, and then pings of a future epoch, 32 and 8 | the longest write took 20 ms; 1,099 MiB | 20 ms; 138 MiB |
| reads of 1 MiB, and then the same with no reply read, 8 and 64 | the longest write took 557 ms; 3,030 MiB | 433 ms; 538 MiB |

The last row is what remains. A node admits 96 MiB of one gateway's reads, as it would of any busy host's, and the other guest waits
behind them. Before, it could also be refused for as long as the flood lasted. Now only peers with more than an equal share are.

A wrong guess: that gateways never need a census, so that it could simply be refused to them. A test showed that any process may ask.

## Names

Deriving a gateway's id from its role as well as its name would part the two name spaces. But `--to NAME` would then be ambiguous,
and every place that maps a node to its gateway would change. **Chosen: a node's name wins, and a gateway's credential of that
name is refused everything**, in one check at the replica and one at the voters. Removing only the right to read all disks, as first
proposed, would have left it the disks that are attached to that node, and the right to report that node's gateway gone.

The same trick worked between gateways: enrol as the next hypervisor will be called, never run, and wait. Enrolment now orders the
name first. The price is that a gateway cannot join with an unnamed token while there is no quorum, when it could not open a disk either.

## What must be believed

A heartbeat is cut down to what a gateway can know at the one place where it arrives, so status, the web page and the planner
all get the same. Two claims cannot be checked: that a replica missed a write, and that the gateway's program is old. If they were
ignored, `wait` would let a zone stop while a write has only two copies, and the format would rise past a running gateway. We considered
counting hints only for disks that are open to the gateway. That fails just after a migration, when an honest gateway still owes
hints for a disk that it no longer has. So both are believed, and status names who makes them.
[A later change](remaining-limits.md) bounds the first claim, and the flood of reads above.

## An operator's large jobs

The same queue had two faults that need no attacker.

**One entry could take seconds to apply.** A batch of 1,000 disks of 64 TiB is 16 million changes to the slot table, and took a
control thread 2.9 s of processor time in one piece. An entry now holds at most 131,072, and events that cost nothing pass the
others. That alone would have left the batch as slow, so the table is now changed a page at a time (1.3 s), and a full page is indexed without
counting its rows (0.8 s).

**Removing snapshots made 247 epochs a second** in the attacker's run. Removals, growth and the end of a fold are now paced like every
other cause, and made 19 a second. A serial job is slower by as much, and commands that are sent in parallel share their epochs.

## What it costs a guest

Each request now costs a node one look at who sent it, and two changes to a map of shares. In a profile of one node under 57,000
random 4 KiB operations a second (fio over NBD, depth 32, three nodes in memory), all of admission and all lookups in the state came
to about 1% of the samples.

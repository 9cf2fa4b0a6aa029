**Superseded in part by [six hundred nodes](six-hundred-nodes.md).** These runs are from before replication and the store were rebuilt.

# Half a second in a wave, and 41 s to catch up

*4 January 2027, after [the first runs at 600 nodes](scale.md). Unless it says otherwise a figure is from one run of
`paddock bench month --nodes 300` on 12 cores of a crowded machine, which makes every cost larger and easier to see.
[The runs at scale](runs-at-scale.md) has the figures for the record.*

## The wave's stall came before the wave

We suspected the handshakes with returning nodes, the catch-up's digests, and the rounds that each epoch restarts. A profile
cut into half seconds showed none of them. For a second and a half *before the zone had left*, control threads had the whole machine.
They were applying `maintenance begin`, whose check went through every slot, on every node. The epoch of the departure
queued behind it, so nodes installed that epoch up to a second and a half apart, and I/O waited.

It is also the likely cause of the twelfth stalled disk, which status had not named: here the same event left 866 unnamed.

- *Check only where the command is proposed.* Two operators could then both get a yes.
- *Scan faster.* It would still be 10 MB read by each node, at the worst moment.
- **Know the answer (chosen).** Once the members have passed the check, a slot can be in danger only if it has a holder that
  is out or not trusted, or two in one zone. The state now keeps the last kind, which only a change of zone can make.
  The scan is left for when there is such a slot. The check takes 0.2 ms.

| With this and the next section's changes | before | after |
| --- | --- | --- |
| a wave: longest stall; p99.9 | 1,664 ms; 1,303 ms | 48 ms; 32 ms |
| a crash in a wave: stalled disks that status did not name | 866 | 0 |
| 30 joins: longest stall; median latency; until balanced | 1,455 ms; 83 ms; 76 s | 198 ms; 4 ms; 56 s |

Status now also names the disks that gateways say are waiting, whatever the reason (`DISKS_WAITING`).

## An epoch should be small

I/O waits until the slowest of its nodes has applied an epoch, so what counts is the size of one, and not how many there are.

- A round opened 2,048 moves and handed over as many. Now it is 65,536 divided by the members, and at least 256. With real
  data a move takes minutes, and the bound matters only for the first round.
- Each newcomer's notice of filled moves was an entry that woke every process. They now ride with the next epoch.
- A slot's target ranked all 600 draws. Now only the lowest dozen are ranked, and the draws use AVX2. Creating the disks took 16 s instead of 30.
- A node searched its store for what to free twice a second while any events came. It now rests in proportion to its slots.

Returns and joins could then wait less for their epoch: 150 ms instead of 360 and 400. On separate machines 6 of 34 such
epochs still took 252 to 287 ms from the request to the last node, since a new process must get its lease first. So it is now 100 ms.
The price is up to ten epochs a second in a storm. A node that has caught up still waits 360 ms to be called up: no I/O waits for that.

## The 41 s were the host's ports

A node dials from its own address, so that a packet filter can tell processes apart. It did that by binding to port 0, and a port
that `bind` chooses serves one connection, and then none for the minute of TIME_WAIT. Seventeen nodes on a host, with 640 peers each,
take 11,000 of the 28,000 ports at every start. After a cold start and a kill there were too few. Dials failed, and said so only in the debug log.

To be sure, we gave 45 nodes 150 ports each and killed three of them four times over:

| Until settled | first | second | third | fourth |
| --- | --- | --- | --- | --- |
| before | 1.8 s | 2.0 s | **60.5 s** | 1.9 s |
| with `IP_BIND_ADDRESS_NO_PORT` | 2.4 s | 2.0 s | 2.0 s | 1.8 s |

`connect` now chooses the port, and may use it again for every peer. A host that has none left says so in its log.

## Memory was in holes

The state takes 24 MiB, and the heap that held it took 42. We had made the slot table's pages small so that old copies would be
reused. They were, but only by the same thread, and between live pages nothing could be given back to the system.

| With 40,000 disks, the median node | MiB |
| --- | --- |
| trimming the heaps when idle, and nothing else (600 nodes) | 59 |
| pages of 512 slots that hold only the rows in use (12 nodes) | 56 |
| each page one allocation, in few sizes; rows of 32 bytes; limits kept apart (12 nodes) | 49 |

The second line disappointed because a page's small header lay between each two large holes, and kept them from merging.
`malloc_trim` also does not reach the end of a thread's heap, so the limit on that is lowered while no guest is served.

An idle seat's processor time goes on heartbeats. From 400 processes on, one without a seat now leaves out every other
beat, and from 800 two of three, as long as its last was answered. No rule changes: the lease is as long as before. A node that is cut off has
up to 0.6 s less of it left at 600 nodes, and a mark that the seats have heard is older by as much.

## Measuring growth

The first attempt had measured the network's tunnels. So did the second: on hosts of one core they left Paddock 22% of it.
The third gave the hosts five cores, and confined each host's ten nodes to 40% of one. That core was full at every size, and the tunnels were not.

Growth from 150 to 600 nodes is then 77 to 80% of linear. An operation cost the nodes 70 µs at 150 and 82 µs at 600, probably because fewer
requests share a link. The rest we put down to the slowest host, for which a closed loop waits: the nodes' share ranged from
14 to 29% of a core. We changed nothing for it.

Our schedule was too tight at 600 nodes. The hosts fell out of step after the first pair of runs, so that size has one run of each kind.

## The whole simulator found one thing

The year and the 2,000 nodes had run on the group layer alone, where no store moves its mark and no guest attaches. With both, a
seat's traffic grew 2.1 and 2.4 times with each doubling. Reading the code for why, we found that any return made the leader log *every* node's mark,
each second, to every node. It now logs only those of the returned. We did not measure that apart. The traffic still grew too fast, and counting it by kind of
message showed the rest to be the test's fault: entries from its setting up were pushed after it had begun to count.

## A regression that was none

Near the end, waves at 300 nodes stalled for up to 2.5 s, six times running, and we blamed a new `yield` in the gateway. But no operation inside the gateway was slow.
Three builds side by side then put the stalls with the *oldest*, which had the cores that other programs were using; the newest stalled 50 to 70 ms.
The likely reason is that the kernel shared each core between login sessions, so `nice` had protected nothing: a cluster spread over all cores has almost no weight on any one of them.

## Still open

- A catch-up shakes hands with every node that shares a slot, which is nearly all, and asks about each slot by itself. That is most of
  a cold start on one machine, which took 57 and 78 s in the last two runs, both beside other work. Asking once for all the slots that two nodes share would save three queries of four.

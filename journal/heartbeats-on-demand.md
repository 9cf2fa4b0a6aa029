**Superseded in part by [revert checks](revert-checks.md).** From format 4 on, those take the place of most of these heartbeats.

# Heartbeats on demand

## The problem

A host that is reverted with its memory must not serve before it can have found that out. So a link's first request waits for the answer to a fresh heartbeat, and so does the first read after a handover.
To protect the voters, a node's allowance of such heartbeats shrank with the cluster: among 1,000 nodes, a whole host had one each 156 ms. Resyncs spent the same allowance, and anti-entropy alone would have used it up, with six new links a second.

A node of one drive had that allowance in any cluster. There, 48 gateways that made their first reads 25 ms apart waited up to 141 ms, with no fault.

## Options

| Option | Why not, or why |
| --- | --- |
| A larger fixed allowance | Any number is too small for a wave, or lets 1,000 nodes bury the voters. |
| One heartbeat for each epoch | It does nothing for new links, and a busy guest's request comes with the epoch anyway. Not built. |
| No guard on bare metal | A hypervisor can hide. |
| A small question in place of a heartbeat | It would spare the voters the report, but neither the system calls nor TLS. It needs a new message, and a second proof of the rule. Not built. It is the next step if voters saturate. |
| **One hastened heartbeat under way, and the next when that is answered** | A guest waits at most two round trips. If all nodes ask at once, a voter's queue holds about one heartbeat of each, so overload lengthens the round trip and nothing else. No rule and no message changes. |

Four things go with it.

- **The allowance is now each peer's,** and is what a small cluster's node had. A gateway that asks without end adds as few heartbeats as before, and no longer delays another's guests.
- **Resyncs wait eight round trips,** from 25 to 100 ms, and the whole node shares that gap. Each drive had its own, of 100 ms.
- **A voter that lags by two heartbeats is left out,** since the majority sets the pace.
- **The request goes straight to the liveness thread.** It went through the control thread, which is busy with the very epoch that causes it. A large cluster's voter also batches its answers for 4 ms, not 20.

A drive's view is now confirmed by any heartbeat that was sent after the drive had installed it. That used to take two regular ones, which are 1.9 s apart in a large cluster.

## Figures

These ran on eight cores of a busy machine. Each is the longest wait, in ms.

| | Before | After |
| --- | --- | --- |
| first reads of 48 gateways, with this change alone | 141 | 7 |
| a wave and a crash among 15 nodes of 8 drives, with this change alone | 22 | 26 |
| the same at [the pace of 1,000 nodes](constants-of-size.md), with every change | 229 to 347, measured earlier with that size's allowance in release 0.3.0 | 48; 45; 37 |

The four smaller changes were not timed one by one. No run had 1,000 nodes asking at once. If a heartbeat costs a voter 25 µs, which is an estimate, the round trip is then 25 ms, and a guest waits up to 50.

## What went wrong

- **A gap of 2 ms between hastened heartbeats** seemed harmless. It outlasted the delay after which a read asks the third replica, and a story noticed.
- **At first a voter's hastened heartbeat did not move its regular one.** Four stories count on that phase. It does now, but the voter's table is made no sooner.
- Two more stories [had passed by luck](bugs/two-stories-passed-by-their-timing.md).

# Attacks on the shorter paths

Many changes took a wait or a copy out of the main job at once: revert checks, a successor that keeps its session, connections that get in without a report, TLS records in place, reads in pieces, and a drive's lull.
Somebody who had written none of them read their diffs, and then attacked real processes. The most useful question was what else had relied on the step that is now gone.

## What broke

### A connection missed its first probe

After a snapshot or a destination's read, the gateway probes a connection over TCP before its next write, since the client may have given that write up. The worker finds those moments by comparing each view with the last that it saw while the client was there.
The first view only set that mark. This was enough while every connection waited for its report, and so for a view. But a connection that replaces a hung-up one waits for nothing, and neither does an inherited one.

The first guess was that a restart would show it. In fourteen tries on real processes it did not: the successor still says hello, and that entry sets the mark unless the read comes first. A replacement went unprobed in three tries of four.
Those tries showed the missing probe, and not a late write that landed, which also takes a lost close. The simulator has no probes, so it could not see this.

The mark is now set when the client arrives. `a_connection_that_has_just_replaced_another_is_probed_after_a_destination_s_read` failed before. An unrelated entry at the wrong moment can make it pass without the cure, but never fail with it.

### A successor hid a revert

A gateway whose host is reverted with its memory draws its stamps again, and the forgotten writes outrank the new ones. Only the answer to a heartbeat stops it.
A successor began its heartbeats' numbers at its clock's milliseconds, while its predecessor had counted about three a second. So it seemed to remember any forgotten past, and the loss went on for as long as the generation.

| Cure | Verdict |
| --- | --- |
| The old process awaits a heartbeat's answer before it passes anything on. | It closes the hole, but lies in the daemon, where no test can stage a revert. Not built. |
| The successor gets the exact count and the trail. | The old process would have to stop its heartbeats when it saves, and resume them if it goes on. Not built. |
| The successor skips many stamps. | A forgotten successor has skipped to the same ones. |
| All of a gateway's heartbeats are numbered by its clock. | Chosen. The successor then stops at its first answer, as its predecessor would have. |

The successor's clock is 15 s ahead, so it misses a revert that is shorter than that and the time until its start. `the_successor_of_a_reverted_gateway_stops_too` has a mutant.

The story also showed an older loss, which no document had: until that answer, any reverted gateway acknowledges writes that no drive keeps. It is [a known issue](../docs/known-issues/lost-data/reverted-gateway-loses-writes.md).
A cure would have the gateway await a revert check before it uses a new link, as a drive does. That puts the grantors in the way of every dial, and was not tried.
[The drives now stop such a gateway](bugs/reverted-gateway-loses-writes.md), which leaves a much narrower issue.

## What held on real processes

All ran at edac0493, on a busy machine. No answer was wrong, and no client got an error that it should not have.

| Cluster | Load | Restarts of a gateway | At the same time |
| --- | --- | --- | --- |
| 4 nodes | 105,000 checked requests, without reconnection | 58, of which 25 with either process stopped for up to 2 s | 85 snapshots; 21 nodes stopped, killed, paused or powered off |
| 4 nodes | 150,000, with reconnection | 116, of which 35 with either process killed | 173 snapshots; 26 such faults |
| 9 nodes, paced as 1,000 | 90,000, without reconnection | 45, of which 21 with a stop | 82 snapshots; 13 such faults |
| the same | counters, checked across two gateways | 561, of both | 58 take-overs, 36 migrations and 80 snapshots |

In the last row most loops ended early, since `disk migrate` rightly refused a process that had lost the disk before and still ran.

## What held when read

These were only reasoned about.

- **Revert checks.** A check's reply has all the evidence of a heartbeat's, a lost check falls back on the next heartbeat, and the floor rule still asks for a real one.
- **A successor's vouching** counts only answers from after its own attachment, and the answers to its dials are none. Drains, hints and the three counters carry over.
- **Records.** No nonce is used twice, a key lasts for 2^24 records, a length is checked before anything is kept, and only the two ciphers are offered that `Records` knows.
- **Pieces.** Each has had its own quorum, so nothing overrules it. A later piece's error fails the whole request, and a stopped ring takes no piece.
- **A drive's caches** are made anew wherever the view changes. A lull puts background work off by one heartbeat at most, and a page is not freed under a read.
- **A stand-in's last space.** A refused write is sent again as a needed one, before the guest can get an error.
- **Held handovers** have a timer, and **a pool** too small for three voters keeps three.

Two weak spots were left, and neither was staged:

- A successor reads over links that it has dialled beforehand, without any entry in between. A node that is snapshotted and reverted within those few seconds passes no revert check for it. That is one of [the short reverts](../docs/known-issues/lost-data/node-is-reverted-with-its-memory.md) that are missed anyway.
- If the old process is slow to exit, it can get an answer that counts its successor's heartbeats. It then logs a revert that never was, and ends.

Nothing here attacked vhost-user-blk or NVMe/TCP on real processes, a full cluster, or pools.

# `paddock wait` could succeed, and status say "three copies", while a recent write had two

## How it showed

A node missed a write while it was up, and the gateway then stopped or died. `wait` succeeded at once, and only anti-entropy repaired the write, in about 20 minutes at 600 nodes.
A `wait` within 250 ms of the write succeeded even beside a running gateway.
Found by the outside check of cdf07e0.

## Cause

Only the gateway knew of a missed write, and its hints ended with its process. It counted an unanswered third copy only after 250 ms, and a worker's report could be 100 ms older than the heartbeat that carried it.

## Fix

- **The state lists the disks whose hints may be lost:** when their gateway is reported gone, restarts, is fenced or replaced, or says in its detach that it still owes some, and at the end of a coalesce or flattening.
  Each replica takes that as a hint. A node reports its position together with the slots in which it is behind, so health counts the cluster as degraded from that entry until the repairs end, with no further event.
  The list keeps 4,096 disks, and a replica that falls further behind compares all its slots.
- **A gateway reports its lag:** the age of its oldest unanswered third copy, plus the age of a busy worker's report. `wait` adds that to the age of the heartbeat.
- **A delivered hint counts** until every node has been heard since, so it cannot slip between a gateway's new report and a node's old one.
- **A gateway that writes after it was reported gone** has no reports. The replicas that get those writes count the disk as behind, until the gateway is heard again, restarts or loses the disk.

Each of these is charged to the gateway by name, so a wait overrules it as it overrules false hints.

`paddock status` and `maintenance begin` [came to wait for such reports later](status-is-a-heartbeat-behind.md).

## Cost

The detach event, the heartbeats and the state have new fields. Each listed disk costs one exchange of digests for each slot and pair of replicas, and status shows `WRITES_MISSED` until the next heartbeats.
A dead gateway's orphan write now usually spreads to all replicas at once. After a gateway that wrote while reported gone has died, status stays degraded until it restarts or its disk is taken.

## Test

The stories in `lost_hints.rs`, `wait_needs_the_nodes_reports_from_after_a_hint_was_delivered` and `wait_needs_the_nodes_reports_from_after_hints_were_lost_and_status_names_the_gateway`.

## Attack

The list [bypassed the rate limit for hints](detaches-bypass-the-limit-on-hints.md), which is fixed. The comparison after a coalesce now has a story, and the list's overflow a unit test.
What a replica does after an overflow was only read: a story with 4,097 disks did not end in four minutes.

A later check of the promises broke it once more, with [a heartbeat that was held up](late-heartbeat-passes-for-a-fresh-one.md). That is fixed.

By reading, 30 hosts with 70 disks each list 2,100 disks for each time that their hints are given up. The list then takes about 70 KB, which it never exceeds, and each listing costs digests and no data.

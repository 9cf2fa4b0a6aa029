# A host that is reverted together with its memory serves older data

## How it showed

A reverted node gave another gateway a stale read, although the voters had heard from it since the write.

## Cause

The process keeps its lease, and found out only from the answer to its next heartbeat.

## What was tried

It is fixed wherever the voters have heard from the node since the write, but for [one way of ending](#what-remains).

- A revert breaks the links that were in use. So a replica serves a new link only once a majority of the voters has answered a later heartbeat, which it sends at once.
- A link that was idle survives. But its reader is owed another's writes only after an entry of the log: an attach, a drain, a seal, the end of a transfer, or the reader's own rejoin or move.
  The node can have installed that entry only after the revert. So a read or a resync query waits in the same way if what it depends on has changed since the last answered heartbeat. See `new_entries.rs`.
- A node whose heartbeats are being lost can make up for its forgotten commits and heartbeats. So each heartbeat has an *id*: a number, its time and its count of commits. It carries the *trail* of the ids that no majority has answered.
  A voter keeps one id, replaces it only from a trail that covers it, and names it in every answer. See `trail.rs`.
- The trail is written to the note before each heartbeat. If the process ends before it finds out, the next one asks the voters for their ids of it, and reports an id that the trail lacks as a loss of everything.
- A replica also stops if the log has a watermark of its own that it has not reached, and a gateway ignores a process whose watermark falls.

**The argument.** A write is admitted under a lease, so the first heartbeat after it gets a new id, and the snapshot has none of the ids from then on. A voter that hears one of those keeps one of those:
a trail from after the revert neither has such an id, nor has dropped its number, until a majority has answered without naming one. So if every majority has such a voter, the node gets no further answer but the one that stops it.
That holds wherever the snapshot falls, and however many heartbeats or answers are lost. Without a lease no new id is needed, which bounds the trail.
It assumes that the heartbeat which takes a forgotten one's place does not leave in the same microsecond of the process's clock, with the same count of commits.

An earlier form numbered only the stretches between two answers, and missed a snapshot that fell between a heartbeat and its answer.

The node also votes until it finds out, which is [another bug](voter-reverted-with-its-memory.md).

## What remains

Only counts of commits outlast the memory of the host and of the voters. So a drive that has made up for its commits is trusted if its process ends before any heartbeat is answered, and either those voters restart,
or it was stopped cleanly and its host is rebooted. A loss of power leaves it unproven. To close the second case, the trail would have to be in the commit that closes the drive, and no heartbeat could have a new id from then on. That was not built.
Not closing a drive without an answer would leave the last nodes of every planned shutdown unproven.

## Why the rest has no fix

Take two runs that are the same up to a moment *t*, at which host A is snapshotted.

1. A and B acknowledge a write, which C misses. Before A or B has sent anything else to anyone, A is reverted to *t*, the gateway dies, and B hangs.
2. The gateway dies before it sends the write, and B hangs. A is paused for as long as the first run took.

A has the same memory, drive and clocks in both, and so have C, the voters and every other gateway. They get the same messages from then on. A clock outside A shows a jump in both.
In the second run one replica is silent, so a read through another gateway must be answered from A and C (promise 4). The same answer is stale in the first.

A gateway that remembers watermarks, or a sequence on the link, dies with the gateway. Only the hypervisor could tell A, or a third party that is told of each write before it is acknowledged.
That would put the voters or the slowest replica on the path of every write. The argument is the same if the voters did hear A, but A is killed before their answer and they all restart.

## Cost

The first request of each link waits for a round trip to the voters. So does a node's first read of a disk after a new generation, a change of its layers or, for any host but its writer's, any change of the disk.
A node sends at most 16 such heartbeats in a burst, and then four in each heartbeat interval, so a request may wait 160 ms more.
A node that cannot reach a majority of the voters serves none of those, although its lease may last. It keeps up to two older views in memory. Heartbeats and their replies are about 15 bytes longer, and a heartbeat grows by about 10 for each unanswered one of the last lease. Each heartbeat of a node costs one write to its note.

## Test

The stories in `old_drives/reverted_hosts.rs`. `right_although_a_host_is_reverted_before_it_has_sent_a_heartbeat_since_the_write` is the first run above, and is expected to fail.
So is `a_reverted_node_that_has_made_up_for_its_commits_is_not_trusted_after_a_clean_stop_and_a_reboot`.

## Attack

- **A kill before the node finds out.** Its note went back with it and proves the drive, but the voters keep the furthest watermark that they have heard, so it is not trusted:
  `a_reverted_node_that_is_killed_before_it_finds_out_is_not_trusted`.
- **A link that was idle** gave a stale read, and **a node whose heartbeats were lost** never found out. Both are fixed above.
- **A flood of new links.** A node then sends under five times its usual heartbeats, and never goes 200 ms without an answer: `a_flood_of_requests_for_a_heartbeat_adds_few_and_delays_none_for_long`.
  For 600 nodes that works out at under 4,000 heartbeats a second for each voter, which was not measured.
- **Promise 4** did not mention the wait of a link's first request. It now does.
- **What a read depends on** was read against exclusions, left-out layers, pruning and flattening. An exclusion is written over the reader's own link, and any other reader compares the whole disk.
  The end of an inspection was missing, so a reverted node could have forgotten the write that outranks a forged block. A read now waits after that too:
  `the_first_read_after_an_inspection_waits_for_a_round_trip_to_the_voters`. The wrong answer itself was not staged.
- **A dead leader and a dead replica** do not hold up the round trip: `the_first_read_after_a_snapshot_does_not_wait_for_a_dead_leader_or_replica_to_be_reported_gone`.

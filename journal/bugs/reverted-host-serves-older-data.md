# A host that is reverted together with its memory serves older data

## How it showed

A reverted node gave another gateway a stale read, although the voters had heard from it since the write.
Found by the outside check of cdf07e0.

## Cause

The process keeps its lease, and found out only from the answer to its next heartbeat.

## What was tried

It is fixed wherever the voters have heard from the node since the write, unless they [lose power just as they hear it](#what-remains).

- A revert breaks the links that were in use. So a replica serves a new link only once a majority of the voters has answered a later heartbeat, which it sends at once.
- A link that was idle survives. But its reader is owed another's writes only after an entry of the log: an attach, a drain, a seal, the end of a transfer, or the reader's own rejoin or move.
  The node can have installed that entry only after the revert. So a read or a resync query waits in the same way if what it depends on has changed since the last answered heartbeat. See `new_entries.rs`.
- A node whose heartbeats are being lost can make up for its forgotten commits and heartbeats. So each heartbeat has an *id*: a number, its time and its count of commits. It carries the *trail* of the ids that no majority has answered.
  A voter keeps one id, replaces it only from a trail that covers it, and names it in every answer. See `trail.rs`.
- The trail is written to the note before each heartbeat. If the process ends before it finds out, the next one asks the voters for their ids of it, and reports an id that the trail lacks as a loss of everything.
- A closed drive proves itself after a reboot, when the note is gone. So a clean stop first saves the trail in the data folder, and from then on saves it before each heartbeat. If the first save fails, the drive is not closed.
  So wherever a proof of the drive survives, the last trail does. The verdict names the predecessor's own rejoin, so a saved trail counts against the drive only once.
- The leader logs its id of a node with each watermark that it has heard, also when the node falls silent. A voter treats the logged id as heard, and names it to the next process.
  It logs one of every node with each change of the voters. A count in the log did not do: the node could make up for it.
- Logging takes up to five seconds for each 100 nodes. So a voter also notes each heartbeat that reports new commits: in its host's memory before it answers, and in its data folder soon after.
  Its next process counts that as heard, and logs it if it leads. The note keeps the process that made the node's last rejoin, however many others start. See `heard.rs`.
  This causes no false distrust: a note has a checksum, says only what a process once sent, and is compared only with that process or its rejoin. A voter that had been paused would know the same.
- A replica also stops if the log has a watermark of its own that it has not reached, and a gateway ignores a process whose watermark falls.

**The argument.** A write is admitted under a lease, so the first heartbeat after it gets a new id, and the snapshot has none of the ids from then on. A voter that hears one of those keeps one of those:
a trail from after the revert neither has such an id, nor has dropped its number, until a majority has answered without naming one. So if every majority has such a voter, the node gets no further answer but the one that stops it.
That holds wherever the snapshot falls, and however many heartbeats or answers are lost. Without a lease no new id is needed, which bounds the trail.
It assumes that the heartbeat which takes a forgotten one's place does not leave in the same microsecond of the process's clock, with the same count of commits.

An earlier form numbered only the stretches between two answers, and missed a snapshot that fell between a heartbeat and its answer.

The node also votes until it finds out, which is [another bug](voter-reverted-with-its-memory.md).

## What remains

A voter's host goes down after a heartbeat has arrived and before its drive has the note, which takes up to 0.1 s and two syncs. If that happens to so many that a majority knows nothing,
no memory and no drive of theirs has a trace of the heartbeat. Their answers went only to the node, which has forgotten them. So the run is the one in which the heartbeat was lost, which is the first run below.
The same goes for a voter that loses its data folder, and for voters that replace those that heard, if the leader was not among these.

No rule closes that, since a host can lose power between a packet's arrival and any write. Syncing before the answer would not even narrow it: the guest's write was acknowledged before the heartbeat left.
It would only make every lease wait for the voters' drives.

## Why the rest has no fix

Take two runs that are the same up to a moment *t*, at which host A is snapshotted.

1. A and B acknowledge a write, which C misses. Before A or B has sent anything else to anyone, A is reverted to *t*, the gateway dies, and B hangs.
2. The gateway dies before it sends the write, and B hangs. A is paused for as long as the first run took.

A has the same memory, drive and clocks in both, and so have C, the voters and every other gateway. They get the same messages from then on. A clock outside A shows a jump in both.
In the second run one replica is silent, so a read through another gateway must be answered from A and C (promise 4). The same answer is stale in the first.

A gateway that remembers watermarks, or a sequence on the link, dies with the gateway. Only the hypervisor could tell A, or a third party that is told of each write before it is acknowledged.
That would put the voters or the slowest replica on the path of every write.

## Cost

The first request of each link waits for a round trip to the voters. So does a node's first read of a disk after a new generation, a change of its layers or, for any host but its writer's, any change of the disk.
A node sends at most 16 such heartbeats in a burst, and then four in each heartbeat interval, so a request may wait 160 ms more.
A node that cannot reach a majority of the voters serves none of those, although its lease may last. It keeps up to two older views in memory. Heartbeats and their replies are about 15 bytes longer, and a heartbeat grows by about 10 for each unanswered one of the last lease. Each heartbeat of a node costs one write to its note.

The log has a new event, `Heartbeats`, which about doubles the bytes that watermarks take, and the state has about 25 bytes more for each node. The data folder has a new file of one page, `heartbeats`.
A clean stop takes one more sync, for which it waits up to a second, and each of its heartbeats waits for a sync too. If the first fails or takes longer, a reboot counts as a loss of power. If a later one fails, the node may be rebuilt needlessly.

A voter's notes take 192 bytes for each node that it has ever heard, in a third file in memory and in the file `heard`. Each heartbeat of a node that is writing costs it one write to memory.
A further thread syncs at most ten times a second, and not at all while no node commits. For 600 busy nodes that works out at up to 1.2 MB a second on each voter's drive, which was not measured.
Each change of the voters logs about 25 bytes for each node.

## Test

The stories in `old_drives/reverted_hosts.rs`. `right_although_a_host_is_reverted_before_it_has_sent_a_heartbeat_since_the_write` is the first run above, and is expected to fail.
So is `a_reverted_node_is_not_trusted_although_the_voters_lose_power_just_as_they_hear_it`.
The voters' notes are in `a_reverted_node_is_not_trusted_although_the_voters_restart_before_they_have_logged_what_they_heard` and the stories beside it, and new voters in `a_change_of_the_voters_logs_the_heartbeats_that_the_leader_has_heard`.
With real processes: `a_node_whose_last_process_had_forgotten_heartbeats_is_not_trusted`, its two variants in which the voters restart, `a_node_whose_last_process_had_forgotten_heartbeats_is_not_trusted_after_a_clean_stop_and_a_reboot`,
and `a_node_that_cannot_save_its_heartbeats_at_a_clean_stop_is_verified_after_a_reboot`.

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

A second attack was on the trail.

- **Voters that restart** let a node that had made up for a *logged* watermark go on, even if it never ended. That was wider than the known issue said. It is fixed above, and so is the clean stop with a reboot.
- **False distrust** was looked for by reading. A note has every id that its process has sent since its rejoin, and is compared only with ids of that session. An overtaken heartbeat can make a voter keep an older id, but never a false one.
  The note now has a checksum, since a torn copy on a drive could pass for a revert.
- **The trail is bounded** by the heartbeats of one lease, however long a partition lasts. One that outgrows its page is left out, which only omits the check.
- **The write to the note** goes to a page of a tmpfs that the watermark already has. If it fails, the whole note is emptied, which looks like a loss of power.
- **Echoes, and the boots in heartbeats,** were read beside the trail. They share no state with it, and a reply is checked for a revert before either is used.

A third review took the saved trail and the logged ids, by reading only, and found no false distrust and no missed revert. A process that has not rejoined saves nothing and does not close the drive, an older file is compared only with its own session,
and a late heartbeat can move a voter's id only to a logged one that is later. If the data folder hangs during a clean stop, the liveness thread waits behind the save. No goodbye is then sent, and the node leaves as after a crash.

A trial attacked the voters' notes with real processes. Two stores were put back to before a write in a blackout 0.8 s after it: the read waited with `DATA_LOST`, and gave older data only in controls that deleted the `heard` files.
Old, swapped, truncated and damaged `heard` files got no sound drive distrusted in 56 rounds of restarts under load. No host was reverted with its memory.

## Later

[The clock guard](../clock-guard.md) cures this where the virtual machine has a hardware clock that follows the hypervisor.
The gateway that made the write now [refuses older data](../floors.md), even if other writes have raised the fallen watermark again: `a_hidden_revert_gives_no_older_data_to_the_gateway_that_wrote_the_newer`.

## The voters' clocks

A review of the known bugs proposed to compare clocks or counters with other processes.

**Clocks help.** Each reply to a heartbeat already had a reading of the voter's clock. A node now stops, as after a loss of power, if enough voters have counted over a second more than it has between two replies.
A read after a revert waits for such replies, so the node stops before it answers. That needs no hardware clock, and covers reverts from one second up.

- The first version had a tolerance of 0.5 s, and treated an alarm as a proven revert, which gives the drives up. Seed 516, one of 600, then stopped a node that nobody had reverted; the seeds run some clocks at wrong rates.
  A slow clock cannot be told from one that was set back, so an alarm now costs only a verification.
- One voter's word is not enough, or one fast clock would restart both other nodes of three. So with three voters, both others must answer.
- The cost is that a node restarts when its virtual machine is paused for over a second, and again and again if its clock runs at under a third of the true rate.

**Counters add nothing.** The trail already compares them with the voters, and [the floors](../floors.md) with the gateway. In the first run above only the dead gateway and the hung B have seen a later counter.

So what remains is a revert after which the machine's clocks are within a second of the true time, or that too few voters can time. To all others, that is a pause of the process.
The comparison stops [a reverted voter](voter-reverted-with-its-memory.md) too. That could come after it has voted, so the other voters also time it.

Test: `a_revert_that_no_heartbeat_has_preceded_shows_against_the_clocks_of_the_voters`.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof, and it holds for a revert that no clock shows. It does not cover one that a single voter can time, or that the hardware clock shows by less than the guard's threshold, where a node could stop at the price of false alarms.

## Better signs, and a refusal that failed

A review of the known issues noted that a virtual node with no hardware clock runs by default, and that two better signs exist.

**The signs** are in [`host_clocks`](../../runtime/daemon/src/host_clocks.rs). KVM's PTP clock takes the hardware clock's place, and the marker of `vmclock` counts beside either. Neither has run on a real device: no kernel booted under KVM on our machine, and the test guest's kernel has no driver for `vmclock`. `a_new_marker_shows_a_revert_that_no_clock_shows` reads a file with the device's layout.

**The refusal** was built in the commit "Try refusing a node in a virtual machine that has no clock", and withdrawn. Our own machines are such virtual machines: Firecracker gives them no hardware clock, and their kernel has neither driver. Nothing inside them can be changed to pass.
So no node started there on any address but loopback, which stopped an outside check on separate addresses, and would stop the quick start on every such machine. An option to go without is the same gap, one step later. Status still names these nodes.

# The checks of the promises

A review that had no part in the code checks [the list of promises](../tools/audit/promise-list.md) against real processes. libnbd guests with up to three connections record every request
and answer while nodes and gateways are killed, paused, cut off and given old or empty drives. Each sector's history must be linearizable. The checker is kept outside the project
and shares no code with it, nor with [the audit](../tools/audit/README.md). It has 44 scenarios, and first shows on 24 planted faults that it can fail. In its second mode, which has
eight of them, every kill stands for a loss of power.

"Held" says only that these runs did not break a promise. The README's [known issues](../docs/known-issues.md) break others too.

## At `cdf07e0`, before the fixes

235 runs with 5.8 million requests broke V2, V3, V5, V6, V7, V8, V23, V24, V29, V34, V36, V37, V40, V48, V49 and V50. That included a stale read after one old drive.
V13, V44, V45, V54, V55, V57, V61 and V62 were not checked.

## At `9870e01`, "Make the test of lost guest memory meet the loss in every run"

The checker was unchanged. It ran all 34 scenarios with seed 3101, and the eight with loss of power with seed 3201, on 32 cores under a load average of 80 to 190.
**None of 179,606 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.** 30 runs held, and these 12 did not:

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V27 | `one_slot_stalls` | A stalled slot held up a guest's requests for other slots. | New, and [fixed](bugs/superseded-connection-waits-for-a-stalled-slot.md). |
| V23 | `mix`, and `mix_with_moves` in both modes | A process whose old guest had ended unseen was refused for good, although `gateway readmit` had succeeded. | New, and [fixed](bugs/attaching-let-a-replaced-vm-write.md#attack). |
| V17 | `requests` | A client that overwrote its own data over 64 connections was hung up on, and the run ended there. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V32 | `full_stores` | An overwrite met such a hang-up. It succeeded when it was sent again. | The same cost. |
| V22, V42 | `backups` | `disk export` of a new snapshot waited for a zone that was away. The run was ended by hand after six minutes. | [Broken by a fix's cost](bugs/unreconciled-snapshot-reads-two-ways.md). |
| V3 | `minority_with_two_replicas` | Two replicas that were cut off stored a write after the next epoch had begun. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V5 | `reads_while_a_zone_reboots` | A node that had missed no write fetched 33 MB. | [Open](bugs/reads-cause-a-bulk-catch-up.md). |
| V34 | `moves_into_small_nodes` | Moves filled a node to 97%. | [Open](bugs/moves-fill-a-node.md). |
| V49 | `old_drive_is_put_back` | `DATA_LOST` stayed. | [Open](bugs/drives-that-are-put-back-are-not-trusted.md). |
| V50 | `wait_means_three_copies` | Blocks had two copies after `wait` had succeeded. | [Open](bugs/wait-passes-with-two-copies.md). |

With loss of power the checker allows two waits as the price of a right answer, although they break V23, V24 and V29 as they are listed: reads may wait for a node that stays away after a blackout,
and a bad drive may need the operator. `old_drives` needed `accept-loss` once, and `mix_with_old_drives` needed it twice and `force-quorum` once. No guest got old data or an error for that.

## At `78ea753`, "Let a readmitted program that is no hypervisor open its disk again", with the fix for the stalled slot

The unchanged checker ran `one_slot_stalls`, `mix`, `mix_with_moves` and `mix_with_old_drives` with seeds 3401 to 3403. Eleven runs held, and none of 88,422 reads was wrong.
[A ported copy](changed-tests/audit.md) ran `backups`, which held, and `full_stores`.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V23, V29 | `mix_with_old_drives`, seed 3402 | With no loss of power, ten slots waited for `accept-loss`. One node had an old drive, and another was killed in the moment of its rejoin. | [Broken by a fix's cost](bugs/one-empty-drive-and-restarts-need-an-operator.md#attack). |
| V23, V32 | `full_stores`, ported | Another host's read of a snapshot waited while nodes were too full to catch up. | New, and [open](bugs/snapshot-cannot-be-read-in-a-full-cluster.md). |

That commit also gives up part of V36, which this checker does not try: after `gateway readmit`, a replaced program that still runs and is not known as a hypervisor writes again.

## At `c1427ad`, "Give power-off an example, and expect no offer of several writing connections"

The unchanged checker ran every scenario but `backups` with seed 3501, and the eight with loss of power with seed 3601. None of 209,935 reads was wrong. 31 runs held, and 10 did not.
Seven of those failed as at `9870e01`: `requests`, `full_stores`, `minority_with_two_replicas`, `reads_while_a_zone_reboots`, `moves_into_small_nodes`, `old_drive_is_put_back` and `wait_means_three_copies`.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V23, V29 | `mix_with_moves` | With no loss of power, seven slots waited for `accept-loss`. One node had an old drive, and another was killed and then stopped, each time just after its start. | Taken for the same cost as above; not proved. |
| V23, V38 | `mix`, with loss of power | A migration's destination was cut off for longer than the hold of 2 s. It was then barred, and its new guest was refused. | [Diagnosed later, and fixed](bugs/destination-barred-after-the-source-was-hung-up-on.md): the source had released the disk of a guest that it had hung up on. |
| V3 | `stale_epochs` | Inconclusive: the checker's own writes to a node no longer fit the data protocol. | The ported copy held. |

The ported `backups`, `requests` and `full_stores` held too. With loss of power, `old_drives` and `mix_with_old_drives` each needed `accept-loss` twice.

**These runs missed a wrong answer.** Someone else ran the same checker's `mix` with seed 2 at about that time, and found [a write that was overtaken while it waited](bugs/waiting-write-was-overtaken.md) (V2, V20). It is fixed.

## At `ed80fde`, "Hold a stopped node's last report against no gateway", and `cfbaf59`, "Index the bugs, and record what their fixes cost together"

At the first, the unchanged checker ran `mix` with seeds 2 and 3701 to 3706. All seven runs held, with 67,907 reads. At the second it ran `mix`, `mix_with_bit_rot` and `mix_with_full_stores`
with seeds 3801 and 3802, with 63,725 reads. Five held.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V12, V39 | `mix_with_bit_rot`, seed 3802 | Unanswered writes of ended connections were missing from a later snapshot, and then showed on the disk. | New, and [fixed in part](bugs/unanswered-write-lands-after-a-snapshot.md) after this check. |

## At `7f4bed1`, "Bring the index of bugs up to date", after the last change to a node or a gateway

The unchanged checker ran 32 scenarios with seed 4101, the eight with loss of power with seed 4201, and `mix_with_bit_rot` with seed 3802, which had shown the late write. The ported copy ran
`backups` and `stale_epochs`. None of the first set's 123,965 reads was wrong. 36 runs held. The other seven failed as at `9870e01`: `requests`, `full_stores`, `minority_with_two_replicas`,
`reads_while_a_zone_reboots`, `moves_into_small_nodes`, `old_drive_is_put_back` and `wait_means_three_copies`.

With loss of power, `old_drives` needed `accept-loss` once, and `mix_with_old_drives` needed it four times and `force-quorum` once. That run and seed 3802 were first cut off by too short a time limit,
and were run again. The simulator's seeds 81,000,000 to 81,001,499 had no failure, and 62 were checked in part.

## After the second batch of fixes

The checker was unchanged. The load average was 65 to 285 on 32 cores, and a run of all scenarios took ten minutes, five or six at a time.
**None of 737,024 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**

| Commit | What ran | Held |
| --- | --- | --- |
| `6f78de8`, "Make the slow guest's round trips too long for two ordinary gaps" | All 34 scenarios with seed 6101, and the eight with loss of power with seed 6201 | 38 of 42 |
| The same | The five mixes with seeds 6102 and 6103, and with loss of power with 6202 and 6203 | 19 of 20 |
| `6418423`, "Make the mutant of a recorded epoch fit the code again" | The five mixes with seed 6104, and with loss of power with 6204 | 10 of 10 |
| `ea0a60f`, "Correct how often the repeated write was seen" | All 34 scenarios with seed 6105, and the eight with loss of power with seed 6205 | 38 of 42 |

`backups`, `stale_epochs`, `reads_while_a_zone_reboots`, `moves_into_small_nodes`, `old_drive_is_put_back` and `wait_means_three_copies` now hold unchanged. These did not:

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V3 | `minority_with_two_replicas`, both times | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V17, V32 | `requests` and `full_stores`, both times | As at `9870e01`. At `6f78de8` the ported copy held: `requests` once, and `full_stores` twice. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V23 | `mix_with_moves` with loss of power, seeds 6201 and 6203 | The checker took over a disk whose guest had just been started, and had sent no request yet. That guest then opened the free disk, and its successor was refused. | A race in the checker. |
| V23 | `mix`, seed 6105 | The same, with a guest whose connection ended 25 ms before the take-over was sent, and which reconnected before that was answered. The gateway logged no hang-up and no host was barred, so the guest had closed by itself. | Taken for the same race. Not proved, since the checker keeps no event log. |
| V38 | `mix_with_moves` with loss of power, seed 6203 | The disk had not moved after the destination's first write. That write was never answered, and the guest had given it up. The next one moved the disk. | A race in the checker. |

With loss of power the operator was needed as before: `old_drives` took one `accept-loss` in both runs, and all five runs of `mix_with_old_drives` took one to three. Three of those also took `force-quorum` two or three times.
Without loss of power no run needed the operator.

### After the last fixes of that batch

The unchanged checker ran all 34 scenarios, and the eight with loss of power, twice more. None of 366,107 reads was wrong.

| Commit | Seeds | Held | Did not |
| --- | --- | --- | --- |
| `68309b4` | 7101 and 7201 | 39 of 42 | `requests` and `full_stores`, as before. `wait_means_three_copies` broke V50, which was [new, and is fixed](bugs/late-heartbeat-passes-for-a-fresh-one.md). |
| `281d9e9`, after the last change to a node or a gateway | 7301 and 7401 | 39 of 42 | `requests` and `minority_with_two_replicas`, as before. `mix_with_moves` with loss of power broke V6, V23, V29 and V52, because [the checker's own guest took the disk](bugs/cut-off-destination-is-barred.md). |

`minority_with_two_replicas` and `full_stores` each held in one of the two by chance: their causes remain.

### The outside reproductions, at `6f78de8`

The scripts of all seven sections ran, and those for old drives and voters also with loss of power. 149 of 160 runs behaved.

| Runs | What happened | Outcome |
| --- | --- | --- |
| 8 | The script could not stage its bug any more, because a cure had changed a command or an encoding. | Each one's ported copy behaved. |
| 2 | With loss of power and one empty drive, three nodes waited for `force-quorum`. | [An accepted wait](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer). |
| 1 | Small writes filled a whole device. | [A known issue](../docs/known-issues.md#misleading-answers-to-the-operator). |

Two passes prove nothing. The script for a stale epoch behaves although [that bug is open](bugs/acknowledged-under-a-stale-epoch.md), and a copy that reads a block first still shows it.
And of eight further attacks on a voter's note, all of which failed, the revert with memory should have succeeded, since [it has no cure](bugs/voter-reverted-with-its-memory.md). Why it did not was not found.

### The audit, at `6f78de8` and `ea0a60f`

At the first, all 116 scenarios ran with data in memory. 114 passed, with 5,793,545 requests. `stale_guests_on_the_nodes_own_gateways` (seed 6335) and `hostile_gateway` (seed 6441) each took documented behaviour
for a fault, and [were changed](changed-tests/audit.md). Each then passed twice at `6418423`, once with that seed. At `ea0a60f`, 16 scenarios ran, with those two and all four for vhost-user-blk. All passed, with 916,504 requests.

## After the third batch of fixes

The checker was unchanged. The load average was 130 to 330 on 32 cores.

### At `7a416b0`, "Have a node that starts heed only the revocations that two contacts agree on"

It ran all 34 scenarios with seed 8101, and the eight with loss of power with seed 8201. 39 of 42 held. `requests` (V17), `full_stores` (V32) and `minority_with_two_replicas` (V3) failed as at `9870e01`:
the gateway logged its hang-up in the first two, whose ported copies held. With loss of power, `old_drives` took one `force-quorum` and two `accept-loss`, and `mix_with_old_drives` three `accept-loss`.

75 of the audit's older scenarios ran (seeds from 8400, 8900 and 9000), and all passed. Seven of them had first been ended part-way, because the machine was needed.

### At `af6f754`, "Keep the evidence of a revert across a reboot and a restart of the voters"

It ran all 34 scenarios with seed 8151, and the eight with loss of power with seed 8251. 40 of 42 held. `requests` (V17) and `minority_with_two_replicas` (V3) failed as before, and the ported `requests` held.
`full_stores` held by chance. With loss of power, `old_drives` took one `accept-loss`, and `mix_with_old_drives` two. **At these two commits none of 322,847 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**

All 126 scenarios of the audit ran with data in memory (seeds 9100 to 9225). 125 passed, with 4,902,219 requests. `damaged_copies_are_never_data` (seed 9123) killed the node with the only good copy of a block,
took the wait for a fault, and [was changed](changed-tests/audit.md). It then passed with that seed and the next.

### At `e7a52c0`, "Keep the work after a blackout from growing for being slow"

Nodes and gateways had changed again, and there was time for only a part: `blackouts`, `old_drives`, `mix`, `mix_with_old_drives`, `mix_with_moves`, `wait_means_three_copies`, `maintenance` and `lost_majority`
with seed 8161, and the eight with loss of power with seed 8261. 15 of 16 held, and none of 119,845 reads was wrong. With loss of power, `old_drives` took one `force-quorum` and two `accept-loss`. The audit did not run here.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V23 | `mix_with_old_drives` with loss of power | A guest got no answer from 0.1 s before the checker began to migrate its disk. The destination opened the disk and read it, and the guest was refused from then on, as the disk was in use there. No process had been killed, and its gateway logged no hang-up. | The checker's race: its guest had closed by itself. [Proved later](#two-failures-that-the-checker-caused). |

### At `34b8afc`, and at `60fdd37` after the last change to a node or a gateway

The unchanged checker ran all 34 scenarios and the eight with loss of power at each. **None of 397,201 reads was wrong.**

| Commit | Seeds | Held | Did not hold |
| --- | --- | --- | --- |
| `34b8afc` | 8301 and 8401 | 39 of 42 | `requests` (V17), `full_stores` (V32) and `minority_with_two_replicas` (V3), with the same messages as before. With loss of power, `old_drives` took one `accept-loss`, and `mix_with_moves` two. |
| `60fdd37` | 8501 and 8601 | 40 of 42 | `requests` (V17) and `minority_with_two_replicas` (V3). |

All 126 scenarios of the audit passed at `60fdd37`, from seed 9500 on, with 6,289,994 requests.

### Two failures that the checker caused

One of the checker's faults has a guest close a connection and open another, and it is the only one that is not logged. But a seed fixes the stream of random numbers. So a logged fault can be found in that stream, and the
draws after it replayed. For two runs that broke V23, the replay gives such a close, and then the faults that the log has next, with the same hosts and at the same times.

| Run | The replay | The record | Why Paddock was right |
| --- | --- | --- | --- |
| `mix_with_old_drives` with loss of power, seed 8261 | After the cut at 1.27 s, the guest of the migrating disk closes its only connection, at about 1.56 s. The cuts at 1.90 s and 2.55 s follow. | The migration began at 1.53 s. The guest's last request left at 1.57 s, the destination read at 1.62 s, and the source's first refusal came at 2.02 s. | While the destination has a client, [the source admits a new one only beside one that is still connected](../docs/ownership.md#migration). A guest may already run at the destination. |
| `mix_with_moves` with loss of power, seed 7401 | After the cut at 68.69 s, five draws find three faults in force. The sixth has the source's guest close a connection, at about 71.1 s. The faults at 71.36 s and 74.19 s follow. | That guest never had over 16 requests open, the limit of one connection. | It opened the disk anew [after the hold of a destination that was cut off](bugs/cut-off-destination-is-barred.md). |

### What the audit lacked

Its requests and faults were compared with the kinds behind the 108 bugs. It gained ten scenarios:

| Scenarios | New fault | At `cdf07e0` | At `7a416b0` |
| --- | --- | --- | --- |
| `power_cuts_*`, `vhost_through_power_cuts` | Every kill of the random mix is a loss of power. With sound drives no operator is allowed. With one old or empty drive the runbooks are followed, and no guest may get an error. | Cannot run: nodes kept no notes. | 16 of 16 passed. |
| `sick_hosts_*` | No free descriptors, a link of 1 MB a second, and a crash loop, in the random mix. | 5 of 5 failed: a node ended for lack of descriptors. | 10 of 11 passed. The other [was the scenario's fault](changed-tests/audit.md). |
| `late_writes_through_a_proxy` | A proxy delivers requests after their guest has reconnected. | 2 of 2 failed, with lost writes. | 4 of 4 passed. |

These kinds are still not in the audit. Each has tests with real processes in `cli/tests/cluster`, but outside the random mix:

| Kind | Tests |
| --- | --- |
| Writes that were not synced are lost, reads fail, or a drive hangs | `faults/drives`, `faults/space.rs` |
| A command arrives late or twice | `hosts/requests.rs` |
| A clock is stepped, or a node that is behind is asked by a revoked admin | `hosts/revocation.rs` |
| No thread can be started | `hosts/shortages.rs` |
| Another cluster's log, or voters at new addresses | `hosts/setup.rs`, `hosts/voters.rs` |
| A hypervisor loses or remaps its memory | `vhost` |
| An import or a set-up is interrupted | `copies.rs`, `hosts/setup.rs` |

A gateway that forges digests, commits or a replica's data with full knowledge of the protocol is left to the simulator, the store's tests and the outside scripts.

### The promises that the outside checker does not reach

Each was checked with real processes at `7a416b0`: by 86 of the project's cluster tests, which all passed, by scenarios of the audit, and by 13 outside scripts and three ported copies, which all behaved.
Only the audit and the scripts are independent of the code's authors. A test of a known issue passes by failing as expected.

| Promise | Checked by | Result | Not reached |
| --- | --- | --- | --- |
| V13 | `as_root_power_cuts_and_bad_sectors_lose_nothing_*` on ext4, XFS and whole devices, and an outside script with 23 cuts. All drop what was not synced. | Held. | Real machines were not cut off for this check. |
| V44 | The audit's `vhost_*`; `faults/vhost.rs`, `vhost`; two outside scripts. | Held, but for [a hypervisor that enables one queue early](bugs/repeated-vhost-write-comes-back.md#a-queue-that-is-yet-to-be-started), which has since been fixed. | |
| V45 | `nbd/hostile.rs`, `nbd/limits.rs`, `vhost/guests.rs`; an outside script with stalled disks; the audit's `hostile_guest`. | Held. | A hypervisor that means harm, which the list names as an exception. |
| V54 | `a_loaded_cluster_rolls_to_the_next_format_*`. | Held. | Two real releases: the older format is a rehearsal in the same program, so nothing was downgraded. |
| V55 | `hosts/voters.rs`; the audit's `forcing_a_quorum_*` and `two_voters_of_three_are_replaced`; an outside script. | The runbooks held. **Broken** in that `force-quorum` with sound drives can [leave a second history](bugs/unreached-voters-elect-a-replaced-host.md), or [give up events](bugs/given-up-change-loses-writes-in-silence.md) and so lose writes. The simulator shows both. | |
| V57 | `package`, which follows the quick start on three fresh hosts and purges one; `hosts/setup.rs`, `hosts/storage.rs`; the alerts' tests; an outside script that interrupts `init`. | Held. | A real power cut during `init`: it is killed at each sync instead. The README's two commands on a fresh machine. |
| V61 | The audit's `hostile_gateway`; `hosts/rogue.rs`; `a_gateway_that_says_that_a_node_misses_its_writes_*`; outside scripts that forge damage and commits. | Held as listed. Such a gateway can still [hold up a drain](bugs/exclusion-holds-up-a-drain.md) and [a plain eviction](bugs/gateway-keeps-its-eviction-out-of-date.md). | Reserving others' space is only in the store's tests. |
| V62 | Outside scripts that forge an object's digest, a slot's digest and one replica's data; the snapshots of `hostile_gateway`. | Held. | Within the project, only the simulator forges writes. |

## At `81323db`, before the last fixes

The checker was unchanged, and the load average 70 to 150 on 32 cores. It ran all 34 scenarios with seed 8700, and the eight with loss of power five times, with seeds 8710 to 8714. 70 of 74 runs held.
**None of 469,341 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17 | `requests` | The gateway hung up, as at `9870e01`. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V6, V7 | `mix_with_old_drives` with loss of power, seed 8710 | **A guest got `EIO` although only one drive was bad.** Its disk had been taken over while one replica was away. A second then lost power, and the third was wiped 2.5 s later. `accept-loss` counted two of its slots as lost, and cut it off. All reads of the disk afterwards were right. | [Broken by a fix's cost](bugs/exclusion-rules-out-the-last-copy.md#cost), which now has an expected failure. The checker does not record exclusions. But no node was out, only the wiped one had lost data and the disk had no snapshot, which leaves no other rule that counts data as lost. |
| V23 | `mix` with loss of power, seed 8710 | A take-over, sent just as the quorum returned, was refused as `overtaken`. The checker ignores that answer, and started a second guest. That one was refused for as long as the first was served. | The checker's fault. [The command rule](../docs/design.md#the-command-rule) spares a client that has come back meanwhile, and the first guest had been reconnecting for seconds. |

With loss of power, 10 of the 40 runs needed the operator: four of `old_drives`, all five of `mix_with_old_drives` and one of `mix_with_moves`. They took one to three `accept-loss`, and two also a `force-quorum`.

### The outside reproductions

The scripts of all seven sections ran, those for old drives and voters also with loss of power, and so did the eight attacks on a voter's note and every ported copy. 179 of 194 runs behaved.

| Runs | What happened | Outcome |
| --- | --- | --- |
| 7 | Six scripts can no longer stage their bugs, and one of them ran in both modes. Tokens need a quorum, an idle VM's hold does not expire, a node refuses another cluster's log, and events have a new encoding. Wiped voters that have their notes need no `force-quorum`, and a node refuses notes that it cannot update. | Each one's ported copy behaved. |
| 1 | The slot had healed before the script's second `accept-loss`, which was refused. | Its ported copy behaved. |
| 2 | With loss of power and one empty drive, three nodes waited for `force-quorum`. | [An accepted wait](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer). In a further run of each, that and `accept-loss` gave the waiting guest all its data. |
| 2 | A script and its copy: cut-off replicas served under the last epoch for 5 s. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| 2 | A script and its copy: a voter that was reverted with its memory began a second history. | [It has no cure](bugs/voter-reverted-with-its-memory.md). |
| 1 | Small writes filled a whole device. | [A known issue](../docs/known-issues.md#misleading-answers-to-the-operator). |

Nine ported copies also ran against `cdf07e0`, and showed their bugs there. That for voters at new addresses did so only in its variant that renumbers hosts, since the other needs a newer option. Two more cannot run there:
one needs the new encoding, and the other the notes. The former does get its forged attachment, so its pass is not an empty one.

## At `e61fb9a5`, "Show that a read beneath an excluded orphan write waits for a hung replica"

The unchanged checker ran all 34 scenarios with seed 8800, and the eight with loss of power with seeds 8810 to 8814, under a load average of 60 to 190 on 32 cores. 68 of 74 runs held.
**None of 491,223 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.** With loss of power, four runs each of `old_drives` and `mix_with_old_drives` needed the operator.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `9870e01`. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V38 | `mix_with_moves` with loss of power, seed 8810 | The destination's first write met such a hang-up, and the guest gave it up. So it did not move the disk. | The same cost, and a race in the checker. |
| V3 | `minority_with_two_replicas` | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V23 | `mix` with loss of power, seed 8813 | A migration's source refused its guest. The replay of the seed shows that the guest had closed its only connection. | [The checker's fault](#two-failures-that-the-checker-caused). |
| V23 | `mix_with_moves` with loss of power, seed 8814 | A take-over was refused as `overtaken`, and the checker started a second guest all the same. | The checker's fault, as at `81323db`. |

### Twenty more scenarios

A copy of the checker got what it lacked. Each disk has an operator of its own, who also grows, exports and compares snapshots, and faults follow the commands within milliseconds.
There are guests on vhost-user-blk and behind a proxy that delivers late, drives that hang, fail and drop what was not synced (258 cuts), damage anywhere in a node's files, forced quorums, and approved waves.
A mix ends by wiping the stores of two zones, and reading everything from the third. Of 145 runs with seeds from 8820 to 8892, 4.3 million requests and 2.1 million reads, 134 held. Six of those needed `accept-loss`, for a bad drive beside a loss of power.

| Promise | What happened | Outcome |
| --- | --- | --- |
| V12, V18 | **A write that a proxy delivered late filled a range that the next connection had been told was a hole.** | New, and [fixed](bugs/late-write-fills-a-reported-hole.md) after this check. The later runs through the proxy asked for no block status. |
| V6, V15 | **Two blocks read as `EIO`.** An unanswered write was damaged on its only replica, and a node of another zone then lost power. | [Open](bugs/corrupt-orphan-fails-a-read.md). It was a limit of promise 7, but missing from the known issues. |

Those two runs and nine others also met faults of the new scenarios. Six read past a disk's end, and in two the guest behind the proxy crashed or closed too early. Two added a node after removing all its contacts.
In one, `accept-loss` had rightly barred a snapshot's reader, which was taken to have closed unseen in a blackout: a staged case gave the same refusal.

Fourteen scenarios of the audit passed, most of them for security and hostile clients. So did five outside scripts with a gateway that forges (V61, V62), and one that interrupts a set-up (V57). `paddock verify` reported each of five kinds of lie (V56).
**Not checked:** upgrades (V54), and the quick start on fresh hosts (V57).

## At `97d92ebb`, "Stage the cases of five more mutants that survived their stories"

The unchanged checker ran all 34 scenarios with seed 8900, and the eight with loss of power with seeds 8910 to 8914. 68 of 74 runs held, and with loss of power nine needed the operator.
The twenty more scenarios ran once each with seed 8920, and the one through a proxy also with seed 8830, both times with block status. 20 of those 21 held. The load average was 55 to 210 on 32 cores.
**None of 827,849 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V6, V7, V23 | `mix_with_old_drives` with loss of power, seed 8911 | **Every guest got `EIO` although only one drive was bad.** A node came back on an old copy of its drive, and another had lost power around its last rejoin. Status showed `DATA_LOST`, and `accept-loss` cut the guests off. | New, and [broken by a fix's cost](bugs/drive-that-is-put-back-spreads-an-orphan.md#cost). A staged case gave `EIO` in 6 of 6 runs, and in none of 4 at `e61fb9a5`. |
| V17 | `requests` | The gateway hung up, as at `9870e01`. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V23 | `unnoticed_old_drive` with loss of power, seed 8911 | The old drive was noticed for once, so a read waited for `accept-loss`. The checker allows that, but waited for the read before it gave the command. | [An accepted wait](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer). A staged case waits at `e61fb9a5` too, and reads the right data after the command. |
| V23 | `mix_with_moves` with loss of power, seed 8912 | A migration's source refused its guest. The replay of the seed shows that the guest had closed its only connection. | [The checker's fault](#two-failures-that-the-checker-caused). |
| None | `old_drives` with loss of power, seed 8911 | Inconclusive: a node answered none of the checker's direct reads, which all carry one generation. The guest was being hung up on meanwhile, and a reconnection can raise the generation. | Taken for a race in the checker; not proved. |
| V23 | The mix through a proxy, seed 8920 | After two zones had been wiped, `accept-loss` barred a snapshot's reader. Its gateway had been stopped three times around an earlier read. | Taken for a reader that closed unseen, as at `e61fb9a5`; not proved. A staged case gives that refusal at both commits. |

All 126 scenarios of the audit ran with data in memory (seeds 9700 to 9825). 125 passed, with 9,399,956 requests. `hostile_gateway` (seed 9799) failed: it allows only nodes to report `WRITES_MISSED`, and the honest gateway did.
The attacker was not named. A node that is paused for half a second gives the same report, so it was taken for a slow node; that is not proved.

That run also showed that **the scenario's control messages were all refused for their version,** so it attacked only the data protocol. A copy that sends the current version passed with seeds 9799 and 9800.

## At `7406a7ea`, "Fence a dead source before its migration's destination reads"

The unchanged checker ran all 34 scenarios with seed 9000, and the eight with loss of power with seeds 9010 and 9011. 47 of 50 runs held. With loss of power, both runs of `old_drives` needed `accept-loss`.
**None of 300,825 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.** The twenty more scenarios and the audit were not run.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `9870e01`, and logged that. The first run ended there, as inconclusive. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |

**These runs missed two bugs** that staged cases showed at that commit: [a block that reads two ways](bugs/destination-reads-past-a-dead-source.md#attack) after a migration to a dead source's own host,
and [a drain's wait that succeeds](bugs/wait-passes-with-lost-blocks.md#attack) although blocks are lost.

## At `b65583a3`, "Fence a dead source although the destination is its own host"

The unchanged checker ran all 34 scenarios with seed 9100, and the eight with loss of power with seeds 9110 and 9111. 46 of 50 runs held. With loss of power, both runs of `old_drives` needed `accept-loss`,
and one of `mix_with_old_drives` needed that and `force-quorum`. **None of 291,702 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**
The twenty more scenarios were not run. Of the audit only `hostile_gateway` ran, with seed 9799, and it passed.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `9870e01`, and logged that. The first run ended there, as inconclusive. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V23 | `mix_with_full_stores` | A migration's source refused its guest, and the run ended there. The gateway had hung up on two of its connections at 17.21 s, and it had reopened one. The replay of the seed shows that it closed a connection at 17.32 s, when its answers stopped. | [The checker's fault](#two-failures-that-the-checker-caused), although without those hang-ups the guest would have had another connection. |

## At `b65583a3` again, with the audit and the outside reproductions

The unchanged checker ran 32 scenarios with seed 9200, and the eight with loss of power with seeds 9210 to 9212, under a load average of 50 to 160 on 32 cores. 47 of 56 runs held. With loss of power, two runs of `old_drives`
and all three of `mix_with_old_drives` needed the operator. **None of 359,410 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.** A first start was ended within a minute: the checker could not write its records to the folder that it was given.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V6, V7 | `mix_with_old_drives` with loss of power, seeds 9210 and 9212 | **One disk's guests got `EIO` from `accept-loss`, although only one drive was bad.** Their gateway had crashed while one replica was away. A second replica then lost power, and the third came back empty or old. No other disk got an error. | Taken for [a fix's cost](bugs/exclusion-rules-out-the-last-copy.md#cost), as at `81323db`. Not proved, since the checker records no exclusions. |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `9870e01`, and logged that. The first run ended there, as inconclusive. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V23 | `mix_with_old_drives` with loss of power, seed 9211 | A migration's source refused its guest. The replay of the seed shows that the guest had closed a connection just before, and it seems to have had only one. | [The checker's fault](#two-failures-that-the-checker-caused). |
| V23 | `mix` with loss of power, seed 9210 | A take-over succeeded while a new guest's first open still waited on a host that was down. That guest then got the disk, and the checker's second one was refused. | Taken for a race in the checker: no guest that had been served was replaced. A staged case does the same with a disk that nobody has claimed, and keeps the first guest out if it had the disk. |
| None | `reboots` and `old_drives` with loss of power, seed 9211 | Inconclusive: a node answered none of the checker's direct reads, as at `97d92ebb`. | A race in the checker, which asks for the generation only once. Of 2,160 staged searches 22 failed, and the generation had changed in each. A copy that asks again held in both scenarios. |

The twenty more scenarios ran once each with seed 9220, and all held, with 264,374 reads. All 126 scenarios of the audit passed (seeds 9950 to 10075), with 8,611,747 requests.

**Not checked: V9 and V10 at full size.** No cluster could have over 30 nodes, so `join_storm` and `false_alarm` were left out. Copies held in which 27 nodes join three, and 10 of 30 are reported gone.

The outside scripts of all seven sections ran, those for old drives and voters also with loss of power, and so did the eight attacks on a voter's note. 154 of 167 runs behaved. The script for a slow zone had 30 nodes instead of 60.
That for a backlog was left out, since it needs stores on a real drive.

| Runs | What happened | Outcome |
| --- | --- | --- |
| 1 | Damage that a gateway forged on its own disk made `wait` fail, and status named the disk but not the gateway. That breaks V61. The script behaved at `81323db`. | [A known issue](bugs/wait-passes-with-lost-blocks.md#what-remains). |
| 7 | Six scripts can no longer stage their bugs, for reasons that were met at `81323db`, and one of them ran in both modes. | The earlier ports were not at hand. Six new ones behaved, but were neither reviewed nor run against the old program. |
| 1 | The script for a gateway that never said hello uses an old encoding of events. | **Not checked.** A new port proves nothing, since its control attaches no disk either. |
| 2 | With loss of power and one empty drive, three nodes waited for `force-quorum`. | [An accepted wait](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer). In a further run of each, that and `accept-loss` gave the waiting guest all its data. |
| 1 | A voter that was reverted with its memory began a second history. | [It has no cure](bugs/voter-reverted-with-its-memory.md). |
| 1 | Small writes filled a whole device. | [A known issue](../docs/known-issues.md#misleading-answers-to-the-operator). |

The script for a stale epoch behaved, which proves nothing, as at `6f78de8`. Nor was it checked that the scripts which forge frames still fit the protocol.

## At `b06b7fdd`, "Keep good data when a rebuild stores stamps alone"

The unchanged checker ran all 34 scenarios with seed 9300, and the eight with loss of power with seeds 9310 and 9311, under a load average of 30 to 125 on 32 cores. 46 of 50 runs held, among them `join_storm` and `false_alarm` at full size.
With loss of power, one run each of `old_drives`, `mix_with_old_drives` and `mix_with_moves` needed `accept-loss`. **None of 330,078 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V23 | `mix_with_old_drives`, seed 9300 | A migration's source answered its guest's reads, but 72 writes and trims never ended, and the run ended there. The replay of the seed shows that the guest had closed its only connection, while requests were stalled. The record fits a new connection that was read-only, whose writes libnbd does not send. | The close is [the checker's fault](#two-failures-that-the-checker-caused), but **the answer is new: the source admits such a guest read-only,** where it otherwise refuses it. A staged case did so in 4 of 4 runs, and in one at `b65583a3`. Without the stall the guest was refused, and without the migration, or at `e61fb9a5`, it could write. |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `9870e01`, and logged that. The first run ended there, as inconclusive. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |

All 126 scenarios of the audit ran once, with data in memory (seeds 10200 to 10325), in three batches. 125 passed, with 9,310,498 requests. `hostile_gateway` (seed 10299) failed as at `97d92ebb`: the honest gateway reported `WRITES_MISSED` in one slot,
which the scenario allows only to nodes. The attacker was not named. It is again taken for a slow node, which is not proved. It was not run again, so its later steps, with the revocation, were not checked.

The outside scripts of sections 1 to 5 ran, and those for old drives also with loss of power. 90 of 99 runs behaved.

| Runs | What happened | Outcome |
| --- | --- | --- |
| 1 | Cut-off replicas served under the last epoch for 5 s. This script had behaved at `b65583a3`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| 1 | Damage that a gateway forged on its own disk made `wait` fail, and status did not name the gateway. That breaks V61. | [A known issue](bugs/wait-passes-with-lost-blocks.md#what-remains). |
| 4 | The scripts can no longer stage their bugs. | The ports from `b65583a3` behaved. They are still not reviewed. |
| 1 | The script for a gateway that never said hello uses an old encoding of events. | **Not checked.** |
| 2 | With loss of power and one empty drive, the cluster waited for the operator. | [An accepted wait](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer). In a further run of each, with the operator's commands, the waiting guest got all its data. |

**Not run:** the twenty more scenarios, the scripts of sections 6 and 7, those for voters with loss of power, and the attacks on a voter's note.

## At `9113020f`, "Tell another machine from a reboot before taking a guest for ended"

The unchanged checker ran all 34 scenarios with seed 9400, and the eight with loss of power with seed 9410, under a load average of about 50 on 32 cores. 39 of 42 runs held, among them `join_storm` and `false_alarm` at full size.
With loss of power, `old_drives` and `mix_with_moves` needed `accept-loss`, and `mix_with_old_drives` needed that and `force-quorum`. **None of 224,144 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `9870e01`, and logged that. The first run ended there, as inconclusive, so its later steps (V19, V35, V47 and V48 among them) were not checked. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`: two cut-off replicas stored a write under the last epoch, and it was acknowledged. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |

The audit's 31 scenarios on ownership, take-overs, migrations, rolls and hostile gateways ran once, with data in memory (seeds 10400 to 10430). All passed, with 2,546,700 requests.
`hostile_gateway` was among them, with a new seed and less load. That does not explain its failures at `97d92ebb` and `b06b7fdd`. No run was repeated.

**Not run:** the audit's other 95 scenarios, the twenty more scenarios, and the outside scripts. No case was staged for this commit's own fix.

## At `57b729a2`, "Keep two rolls from sharing a progress file"

The unchanged checker ran all 34 scenarios with seed 9500, and the eight with loss of power with seed 9510, under a load average of 30 to 65 on 32 cores. 40 of 42 runs held, among them `join_storm` and `false_alarm` at full size.
With loss of power, `old_drives` needed `accept-loss` once. **None of 240,110 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17 | `requests` | The gateway hung up, as at `9870e01`, and logged that. The run ended there, as inconclusive. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`: two cut-off replicas stored a write under the last epoch, and it was acknowledged. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |

`full_stores` held, which is taken for chance: the hang-up that broke it before remains. A copy of `requests` that names its program in `shared_writers` ran once with seed 9500, to reach the later steps (V19, V31, V35 and V46 to V48 among them).
It held. That copy was not reviewed, and does not show that V17 holds by default. No other run was repeated.

**Not run:** the audit, the twenty more scenarios, and the outside scripts. No case was staged for the three fixes since `9113020f`.

## At `19c7a8c3`, "Lock a roll's progress without writing another user's file"

The unchanged checker ran all 34 scenarios with seed 9600, and the eight with loss of power with seed 9610, under a load average of 20 to 60 on 32 cores. 38 of 42 runs held, among them `join_storm` and `false_alarm` at full size.
With loss of power, `old_drives` needed `accept-loss` once, and `mix_with_old_drives` twice. **None of 213,771 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.** No run was repeated.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `9870e01`, and logged that. The first run ended there, as inconclusive, so its later steps (V19, V31, V35 and V46 to V48 among them) were not checked. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`: two cut-off replicas stored a write under the last epoch. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V38 | `mix_with_full_stores` | The disk had not moved after the destination's first write. That write met such a hang-up, on a gateway that was cut off and then killed. It was never answered, and the guest gave it up. Later writes there succeeded. | The same cost, and a race in the checker, as with seed 8810. |

A review also attacked the last two commits, on real processes.

| Case | Result |
| --- | --- |
| Another user rolls after root has, in a plain and in a sticky folder. | Both held. The first failed with `57b729a2`. |
| The same, but root's umask is 077. | **Failed, in 2 of 2 runs.** The lock that stays behind cannot be read, and the second roll ends with "Permission denied". It stops no node. |
| A second roll starts beside a running one: with its own configuration, with a link, or as another user. | It was refused in all three, and no two nodes were down together. |
| A replaced VM's host is renamed, and its old name goes to a clone that writes the same machine id at each boot. | The VM stayed out in 3 of 3 runs. With `57b729a2` it wrote again. No test in CI has this case. |
| The same, but the clone's id is older than its boot. | **The VM wrote again,** which is [a known issue](bugs/replaced-guest-writes-at-a-renamed-host.md#what-remains). |
| A host reboots with its machine id untouched, or after the boot that made the id. | Its disk was released in both. |
| A host reboots, and writes the same id again. | Its disk stayed held until `gateway evict` and `readmit`, which is [the cost of the undoing](bugs/replaced-guest-writes-at-a-renamed-host.md#cost). No test in CI has this case. |

The review also checked the removal of that last case from the test of reboots, and found it right. The gateway cannot tell it from the clone, and the code and the test are again exactly as they were before `90f19f0c`.

**Not run:** the audit, the twenty more scenarios, and the other outside scripts.

## At `c81dfc4a`, "Keep a slot's waits for verifiers if an accepted loss keeps its copies", after the last fix

The unchanged checker ran all 34 scenarios with seed 9700, and the eight with loss of power with seed 9710. 39 of 42 runs held, and two of those with loss of power needed `accept-loss`. **None of 239,884 reads was wrong.** No run was repeated.
The other three failed as at `9113020f`: `minority_with_two_replicas` (V3), `full_stores` (V32), and `requests` (V17), whose later steps were not checked. The audit and the outside scripts were not run.

## At `548c864d`, "Record the checks after the last fix"

The unchanged checker ran all 34 scenarios with seed 9800, the eight with loss of power with seed 9810, and the two with old drives also with 9811 and 9812. The load average was up to 450 on 32 cores. 42 of 46 runs held, among them
`join_storm` and `false_alarm` at full size. With loss of power, all three runs of `mix_with_old_drives` needed one to three `accept-loss`. **None of 256,961 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.**

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `9870e01`, and logged that. The first run ended there, as inconclusive. Copies held, with `shared_writers` and with one connection. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `9870e01`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| None | `old_drives` with loss of power, seed 9810 | Inconclusive, as with seed 8911: a node answered none of the checker's direct reads, which carry one generation. The guest was served, and hung up on, meanwhile. | A race in the checker. With no fault, such a guest raised its generation 12 times in 12 s, and the same error followed. One with one connection did not. |

All 126 scenarios of the audit passed, with data in memory (seeds 10500 to 10625) and 6,401,783 requests. So did the soak, for 12 minutes, with 629,907 requests and 3,556 epochs.

**`hostile_gateway` passed 9 of 9 runs, but its first check of status is wrong.** The snapshot's removal just before it makes two epochs. By reading, a replica that has installed one refuses a write that the other two have acknowledged,
and the honest gateway rightly reports that. With no attacker and no fault, status gave the message of the earlier failures in these rounds. Nodes refused requests for their epoch in each such round, and in no control.

| One round | With epochs | Control, with none |
| --- | --- | --- |
| One removal | 1 of 25 | 0 of 25 |
| Eight removals | 18 of 24 | 0 of 24 |
| Sixteen changes of weight, which move nothing | 11 of 12 | 0 of 12 |

Further checks, which nobody has reviewed:

| Promise | Check | Result |
| --- | --- | --- |
| V49, V55 | The runbook for five lost voters of seven. | **New, and minor: one `accept-loss` does not always end both codes,** if it comes before the surviving nodes have rejoined (4 of 7 runs; 2 of 2 with a pause; 0 of 4 after 10 s). Status asks for a second, which ends it. No surviving copy was lost. |
| V50 | 48 short storms, each followed by `wait` and a count of three copies. | Held, with 44,982 reads. |
| V13 | 59 cuts that drop what was not synced, on ext4, XFS and whole devices. | Held. The control, with flushes ignored, failed as it should. |
| V16, V46, V56, V58, V59 | A scrub of three damaged event logs; limits at another gateway; `verify` against eight lies; 64 bad web tokens; an open key file. | Held. |
| V28, V45 | Saturation; 320 connections that flood or never read. | Held. The gateway took 117 MiB, and no request over 0.31 s. |
| V57 | The package on three containers: the quick start, reboots under load, a shutdown of all, a purge. `init` on a device with data. | Held. |

The outside scripts of all seven sections ran, and those for old drives and voters also with loss of power. 143 of 159 runs behaved. The script for a slow zone had 30 nodes, and that for a backlog was left out.

| Runs | What happened | Outcome |
| --- | --- | --- |
| 1 | Cut-off replicas served under the last epoch for 4.8 s (V3). | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| 1 | Forged damage made `wait` fail (V61). | [A known issue](bugs/wait-passes-with-lost-blocks.md#what-remains). |
| 1 | Small writes filled a whole device. | [A known issue](../docs/known-issues.md#misleading-answers-to-the-operator). |
| 2 | With loss of power and one empty drive, the cluster waited. | Taken for [the accepted wait](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer), and not followed up. |
| 3 | libfaketime was missing. | They behaved once it was installed. |
| 1 | The script for an accepted loss crashed, as it did in 2 of 9 more runs. In those two the slot had healed before its second `accept-loss`. | A port behaved. |
| 4 | Three scripts can no longer stage their bugs, and one ran in both modes. | Two ports behaved. The third is the runbook above. |
| 3 | Nor can those for an idle VM's successor, a gateway that never said hello, and a revoked node's own cluster. | **Not checked.** |

The script for a voter that is reverted with its memory behaved, which proves nothing. Nor was it checked that the scripts which forge frames still fit the protocol.

**Not checked: V54.** No command founds a cluster in the rehearsal's format. An attempt with `hold_format = 0` reported an early rise, but `init` had begun at format 1. The twenty more scenarios and separate machines were not run.

## At `5902b7bb`, "Count only a slot's present replicas as heard by a rebuild"

The unchanged checker ran all 34 scenarios with seed 9900, and the eight with loss of power with seed 9910. 39 of 42 runs held, and three with loss of power needed `accept-loss`.
**None of 197,344 reads was wrong, no acknowledged write was lost, and no nodes disagreed on an epoch.** Of the audit's 126 scenarios, 104 ran, with data in memory (seed 10700 plus the scenario's index), and 103 passed. No run was repeated.

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V17, V32 | `requests` and `full_stores` | The gateway hung up, as at `548c864d`, and logged that. The first run ended there, as inconclusive. | [Broken by a fix's cost](bugs/overlapping-connections-are-hung-up-on.md). |
| V3 | `minority_with_two_replicas` | As at `548c864d`. | [Open](bugs/acknowledged-under-a-stale-epoch.md). |
| V6, V7, V23 | The audit's `power_cuts_and_a_bad_drive_of_three`, seed 10783 | One wiped drive and losses of power needed `force-quorum` and `accept-loss`. From the second on, guests got 3,332 `EIO`. After the gateway's restart, one was refused until the run ended. Its record has no wrong read, but the final read-back was not reached. | **New against `548c864d`.** It resembles [a known cost](bugs/drive-that-is-put-back-spreads-an-orphan.md#cost), but that names an old drive and no forced quorum. Whether it is a regression was not determined. |

**Not run, for lack of time:** 22 scenarios of the audit (indices 73 to 76, 89 to 98, 100, 101 and 106 to 111), the soak, and the outside scripts.

To look for a regression, a developer then ran that scenario seven times with each of `548c864d` and `5902b7bb`. All passed, so the failure stands unexplained. It followed a forced quorum, after which [guests can be cut off](bugs/given-up-change-loses-writes-in-silence.md). Only comments and tests have changed since `5902b7bb`.

## At "Let a returning drive answer no read before it has fetched the object", with seats, keys and the page store

The checker's direct requests were ported to version 2 of the data protocol, and it now counts acknowledged writes. No scenario, limit or check was changed.
It ran once with seed 1, in both modes at the same time, on 32 cores. **No read was wrong, no acknowledged write was found lost, and no nodes disagreed on an epoch.** The diagnoses below are model-labelled.

| Mode | Runs that held | Reads | Acknowledged writes | Promises held | Promises broken |
| --- | --- | --- | --- | --- | --- |
| Plain | 33 of 35 | 150,702 | 162,955 | 54 | V3, V17 |
| With loss of power | 6 of 8 | 70,708 | 67,872 | 24 | V6, V7, V23 |

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V3 | `minority_with_two_replicas` | Two replicas that were cut off stored a write after the next epoch had begun. | [A stated limit](bugs/acknowledged-under-a-stale-epoch.md). |
| V17 | `many_connections` | One of 64 connections that overwrite each other was hung up on. | [A stated limit](bugs/overlapping-connections-are-hung-up-on.md). |
| V6, V7, V23 | `mix_with_old_drives`, with loss of power | One empty drive needed `force-quorum` and `accept-loss`. Two guests and a snapshot's reader then got 4,515 `EIO`, and one guest stayed refused. | By design: `accept-loss` cuts guests off after a forced quorum. |
| V23 | `unnoticed_old_drive`, with loss of power | The old drive was noticed, and the other two were unverified. A read waited for `accept-loss`, which this scenario does not give before it waits for its guest. | Taken for the stated wait after a blackout beside a bad drive. |

The last two runs did not reach their final read-back. With loss of power `old_drives` held, and needed `accept-loss` once. Nothing checked V44, V45, V54 to V57, V61 or V62.

Twenty earlier runs with seed 9001, at "Say what a token's lost connection does to its later dirty bitmaps", were to show that the scenarios still reach their faults. Nineteen held.
`old_drives` with loss of power broke V5 and V7: a wiped node answered 150 of 161 direct reads with old data while it was being filled, although no guest read any. The commit in the heading [mends that](fill.md).

The audit's `nbd_over_tcp` had failed once, when a successor's first write was hung up on. A loop of that step met the same in 1 of 2,594 turns, and the gateway logged its rule for late writes.
That fits [the known issue](bugs/successor-is-hung-up-on.md#what-remains). The scenario is right, and is unchanged.

The documents have changed these promises since `d397aac3` (model-labelled). The list still has 64, and no id for the new ones.

| Change | Promises |
| --- | --- |
| Stronger, or with fewer exceptions | V1 and V8 (no node holds versions alone), V12 (a drive that is put back), V35 (one client, and not one gateway), V39 (an absent replica is levelled away), V44 (a migrating guest's memory), V50, V61, V62 |
| Weaker, or with more exceptions | V3 (a bug has become a limit), V6 and V15 (`EIO` until `disk recover`), V17 and V31 (a store's file never shrinks), V23, V24 and V29 (more cases need `accept-loss`), V30 (more reasons to stop), V33 (btrfs and ZFS), V49 (without a quorum, `status` needs a node's credential), V55 (`accept-loss` after `force-quorum` cuts guests off), V58 (NBD takes TLS 1.2) |
| Otherwise changed | V5, V7, V21 and V22 (fills, and the hardware clock), V34 (three limits), V36 and V37 (keys), V38 (the source's close moves the disk too), V42 (other image formats are refused), V52 (a removed node first deletes its copies) |
| New, and not checked here | Tokens fence their clients. `disk recover` restores older data. The keeper protects a migration. A node stops serving when its files are displaced, and restarts when its machine is reverted. A slot never goes back to an earlier epoch. Data of `d397aac3` is refused untouched. |

## At `dd80b838`, "Let probes share the first disk's worker", with many drives, stand-ins and the catalogue

The checker was ported to version 3 of the data messages, and asks each of a node's drives. It now demands that a clone survives its origin's removal, where it demanded a refusal. Eight new scenarios cover V65 to V71, V73 and V74.
All runs had seed 1. **No read was wrong, no acknowledged write was found lost, and no nodes disagreed on an epoch.** The diagnoses are model-labelled.

| Mode | Runs that held | Reads | Acknowledged writes |
| --- | --- | --- | --- |
| Plain | 41 of 43 | 172,832 | 158,153 |
| With loss of power | 7 of 8 | 48,081 | 45,745 |
| `stale_epochs` and `old_drives`, with three drives a node | 2 of 2 | 23,383 | 21,496 |
| Three mixes with five zones, three drives a node and planned waves | 3 of 3 | 49,513 | 49,172 |

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V3, V17 | `minority_with_two_replicas`, `many_connections` | As in the last check. | Stated limits. |
| V6, V7, V23, V39 | `mix_with_old_drives`, with loss of power | One bad drive needed `force-quorum` and `accept-loss`, in each of two rounds. Guests and a snapshot's reader got `EIO`, and one guest stayed refused. The run did not reach its final read-back. | As in the last check: `accept-loss` cuts guests off after a forced quorum. |

Nothing checked V44, V45, V54 to V57, V61, V62, V72, V75 or V76.

Earlier, 67 runs at `26e8b37f` checked 370,667 reads, and none was wrong. The same three scenarios failed, and so did these four:

| Scenario | What happened | Outcome |
| --- | --- | --- |
| `mix`, with loss of power | A migration's source refused its guest for good (V23), after its connection had ended with reads stalled. | Taken for [the checker's own close](#two-failures-that-the-checker-caused). Not proved, since the seed was not replayed. |
| `store_truncated_under_load` | A store was left with data but no header. Its node refused it, and its data was recovered. `paddock inspect` then failed for all stores, so no copies were counted. | The scenario now sets that file aside, and demands three copies without it. |
| `stale_epochs`, with three drives | The checker crashed when a node answered its request for the list of nodes with an error. | It now asks again. |
| `full_stores`, with three drives | The stores never filled, since the capacity is each drive's. | The scenario does not apply. |

## At `5e20e5e0`, with excerpts, classes of requests, store format 6 and the upgrade

The checker's direct requests were ported to version 4 of the data messages, and no check was changed. A new scenario covers V77: guests, snapshots and clones of `d397aac3` live through an upgrade that is killed four times, and then through faults.
Each run had seed 1, and none was repeated. **No read was wrong, no acknowledged write was found lost, no process crashed, and no nodes disagreed on an epoch.** The diagnoses are model-labelled.

| Mode | Runs that held | Reads | Acknowledged writes |
| --- | --- | --- | --- |
| Plain | 41 of 44 | 203,056 | 180,244 |
| With loss of power | 6 of 8 | 81,745 | 74,825 |
| Four mixes with five zones, three drives a node and planned waves | 4 of 4 | 71,017 | 78,499 |

| Promise | Scenario | What happened | Outcome |
| --- | --- | --- | --- |
| V3, V17 | `minority_with_two_replicas`, `many_connections` | As in the last check. | Stated limits. |
| V23 | `upgrade` | A process had lost a disk to `take-over` before the upgrade. Afterwards `gateway readmit` did not let it open that disk again. All running guests had kept their disks, and read them back. | **New, and now a stated limit.** The upgrade takes every old process for a hypervisor, so it needs `--force`, as the error says. A small scene showed that, and its control without an upgrade needed no `--force`. |
| V6, V7, V23 | `mix_with_old_drives`, with loss of power | One empty drive needed `force-quorum` and `accept-loss`. From then on guests got 11,044 `EIO`, and one stayed refused. | As in the last check: `accept-loss` cuts guests off after a forced quorum. |
| V23 | `unnoticed_old_drive`, with loss of power | The old drive was noticed, and the others were unverified. A read waited for `accept-loss`, which this scenario does not give before it waits for its guest. | The stated wait after a blackout beside a bad drive. It held in the last check, and failed like this in the one before. |

The last three runs did not finish their final read-back. With loss of power `old_drives` held, and needed `accept-loss` once. `mix_with_moves` draws its own number of zones.
Nothing checked V44, V45, V54 to V57, V61, V62, V72, V75, V76, V79 or V80, and of V78 only the kills.

Four earlier runs near `40237e59` tried the port: `stale_epochs`, `reboots`, `damage_and_loss` and `upgrade`. All held.

## At `8930e4e8`, "Name the client in tests whose process also plays an impostor"

The checker was unchanged, and each run had seed 1. 39 of 44 plain runs held, and 7 of 8 with loss of power. None of 299,913 reads was wrong, and none of 292,898 acknowledged writes was found lost.
Each failure was traced from its record. The diagnoses are model-labelled.

| Promise | Scenario | Cause | Who was wrong |
| --- | --- | --- | --- |
| V3, V17 | `minority_with_two_replicas`, `many_connections` | As before. | Stated limits. |
| V5 | `reads_while_a_zone_reboots` | A levelling's report waited a second for repairs, and the reads copied their blocks. | **Paddock.** [Fixed](bugs/reads-cause-a-bulk-catch-up.md#it-came-back-with-levellings). |
| V23 | `upgrade` | A process from before the upgrade needed `readmit --force`. The last check had made that a stated limit. But `d397aac3` promised a plain `readmit` to programs that are no hypervisors, and judged that when they connect, which still works. | **Paddock.** Fixed: the key that the process shows now decides. |
| V23 | `mix_with_failing_drives` | The checker took over a new clone at 32.81 s. Its first guest's gateway could reach no node until 32.99 s, and sent its first request at 33.22 s. So there was nothing to take. That guest got the free disk, and its successor was rightly refused. | The checker, in a race that is known. It is unchanged. |
| V6, V7, V23 | `mix_with_old_drives`, with loss of power | One node had been levelled away from 12 slots. All nodes then lost power, and a second came back with an old folder. `accept-loss` cut three guests off, and the checker does not readmit those. **There was no `force-quorum`,** unlike in the earlier checks. | **Paddock,** in [a known issue](../docs/known-issues.md#hangs-and-crashes) that stays open. |

The last row's cure would let the operator vouch for the one holder that is left, as is done for two. The risk is the same: that holder may have lost a write unnoticed. But its drive would become the only copy, and the other two would be filled from it and not merged.
That is a new rule of replication, which needs the model, seeds and an attack. It was not begun.

`unnoticed_old_drive` fails with loss of power whenever its old drive is noticed, as at `5e20e5e0`. The checker allows that slot to need `accept-loss`, but waits for the guest before it gives the command. So there it is the checker's order that is wrong.
It is unchanged. A copy that gives the command first held with seeds 1 to 16. One of those needed `accept-loss`, and its guest got the right data and no error.

### The audit, at `a744c78a`

All 142 scenarios ran once, with data in memory and seeds from 49000. 138 passed, with 7,751,815 requests. None found a wrong answer.
The other four [had outlived a mechanism](changed-tests/audit.md#four-scenarios-that-had-outlived-their-mechanisms), and passed once they were mended. The soak was not run.

## At `ba4d5b32`, after the last fix for release 0.2.0

The checker was unchanged. Each run had seed 1, and none was repeated. **No read was wrong, no acknowledged write was found lost, no process crashed, and no nodes disagreed on an epoch.** The diagnoses are model-labelled.

| Mode | Runs that held | Reads | Acknowledged writes |
| --- | --- | --- | --- |
| Plain | 42 of 44 | 187,636 | 182,522 |
| With loss of power | 6 of 8 | 94,989 | 88,888 |
| Four mixes with five zones, three drives a node and planned waves | 3 of 4 | 128,781 | 131,514 |

| Promise | Scenario | Cause | Who was wrong |
| --- | --- | --- | --- |
| V3, V17 | `minority_with_two_replicas`, `many_connections` | As before. | Stated limits. |
| V6, V7, V23 | `mix_with_old_drives`, with loss of power | One node had been levelled away, a second lost power, and the third was wiped. With no `force-quorum`, `accept-loss` took 16 slots for lost. Three guests got 3,482 `EIO`, and one stayed refused. | **Paddock,** in the same known issue as in the last check. |
| V23 | `mix_with_old_drives`, with five zones | A take-over was refused as `overtaken`. The checker ignored that and started the next guest, which was rightly refused. | The checker. |
| V23 | `mix`, with loss of power | A disk was taken from a dead node's gateway. That node restarted twice, was readmitted, and became the destination of a migration whose source was down. It refused its guest as revoked, from the first connection on. | **Not found.** The record has no event log, and 16 runs of just those steps held. It is [a known issue](../docs/known-issues.md#hangs-and-crashes). |

The last three runs did not reach their final read-back. With loss of power `old_drives` held, and needed `accept-loss` once.
Nothing here checked V44, V45, V54 to V57, V61, V62, V72, V75, V76 or V79 to V86, and of V78 only the kills.

Another run of the mix, [on drives with volatile caches](attacks-on-commits-queues-and-verdicts.md) and with seed 72, broke V23 because a migration's destination was refused. Its guest had lost two connections, and had sent only reads.
Its gateway logged a hang-up just before the refusal, which for such a guest means that it had closed a connection itself. That is a fault of the checker's, and the key then lapses as documented.

## Tests of real clusters that failed only beside other load

None of these tests was changed.

| Test | What happened | Cause |
| --- | --- | --- |
| `a_guest_migrates_there_and_back_*`, `a_small_month_*`, `no_request_in_a_vhost_user_queue_*` | Each missed a bound on time once, under a load average of 130 on 32 cores. | Taken for a lack of CPU; not proved. They passed in the next run. |
| `a_gateway_that_is_stopped_and_started_*`, and the same for `killed` | A gateway took over a second to start, so QEMU's second try came too early, and its third after 3 s. That happened in 4 of about 270 runs, all beside builds or seeds. | Most likely [`paddock dev` waited for a compiler](bugs/dev-waits-for-other-programs.md), which is fixed. |
| `a_small_month_*`, `hostile_clients_neither_exhaust_*` | Each missed a bound on time once more, under a load average of over 200. | Taken for a lack of CPU; not proved. |
| `a_guest_migrates_there_and_back_*` | It failed twice more under load, and both messages were lost. 61 further loaded runs passed. | Its bound of 200 ms [counted the wait for a processor](changed-tests/vhost-and-migration.md#bounds-on-pauses). |
| `an_import_that_loses_its_terminal_*` | The import outlived its `SIGHUP`, once. | That run of the tests had been started under `nohup`, so the import inherited an ignored `SIGHUP`. But the test had [two races](bugs/copy-ignores-a-late-interruption.md) as well, and later failed in CI. |
| `a_small_month_*`, `no_guest_waits_for_a_zone_that_limps` | Each failed once among 3,500 runs of 448 tests and test programs, under a load average of 150. The first was refused its maintenance since a replica was behind, and the second missed a bound on time. | Taken for a lack of CPU; not proved. |
| `hostile_clients_neither_exhaust_*` | The healthy disk stalled for 3.5 to 6.4 s in 3 of 13 runs, under a load average of 270. | A lack of CPU. In the two that were sampled, the gateway's worker was runnable throughout the flood, and got about 13% of a core. With a higher priority on the same busy machine, 40 of 40 runs passed. |
| `a_gateway_that_is_stopped_and_started_*`, `no_guest_waits_for_a_zone_that_limps` | Each failed once, in the same minute, under a load average of 400. In the first, 955 ms passed between the gateway's end and its start. The second had a stall of 8.3 s, counted from when a request was due, but the gateway logged no slow request. | Taken for a lack of CPU; not proved. With a higher priority, each passed 30 of 30 runs. |
| `a_small_month_*` | It was refused its maintenance once, since a node had fallen silent. The promise check, the audit and seeds ran beside it, and its median latency before any fault was 258 ms. | Taken for a lack of CPU; not proved. It is unchanged. |
| Any | Two clusters got the same addresses, once. | The subnet's lock ended before the nodes listened. It is now held, and has no test. |
| `a_paused_gateway_that_wakes_*` | The paused gateway vanished, once. | Not found. `paddock dev` now logs the signal that ended a process. |

## The audit, after the first batch of fixes

All 116 scenarios of [the audit](../tools/audit/README.md) ran at least once, with data in memory: 63 at `9870e01`, and the last 56 at `78ea753` with the fix for the stalled slot. 141 runs passed, with 6,840,238 requests.
Three failed, of `every_drive_is_replaced` and `stores_on_whole_devices`, because [`replace-drive` refused a node that had just stopped](bugs/drive-of-a-dead-node-is-not-replaced.md). Both failed again after
the first half of that fix, and each passed twice with the whole of it. The soak and the separate machines were not run.

## What none of these checks reached

The outside checker has nothing for V44, V45, V54, V55, V57, V61 and V62, only killed processes for V13, and only `inspect` for V56. [The table above](#the-promises-that-the-outside-checker-does-not-reach)
says what checked the first eight instead, and what is left of each. The audit's soak and its separate machines were not part of these checks.

# Attacking stand-ins and many drives

## The problem

Both sets of rules had stories and seeds, but had met few mixed faults on real processes. An independent review read the code, and added twelve scenarios to [the audit](../tools/audit/README.md).

## What was found

| Finding | How | Cure |
| --- | --- | --- |
| `drive replace --erase` on a failed drive's own device erased it, and then said that it may be needed. `drive add --erase` never asked. | Reading, then loop devices | The command reads whose store is on the device, and asks the cluster first. |
| That check counted running holders. It let go of a drive that alone could verify the others, of a stand-in, and of a levelled drive with the last copy. | Reading | `reason_to_keep` asks whether the slot could serve and be filled without the drive. |
| A failed drive's slots kept two copies for as long as the next-ranked node was full, away or reserved, although their own node had room. | Reading, then a story | They stay in their node if no move to the next-ranked one can open. |
| After a swap of bays, `drive replace` opened the dead drive again. The node searched the places that it had read at its start. | `drive_changes_of_five` | It follows each change that it records. |
| A drive that hung was refused as a copy of itself when it came back under another path. | `drive_changes_*`, twice | Only a drive that answers keeps out its copies. |
| A new mapped disk can get a pulled NVMe drive's name. A node that runs as root would format it as the replacement. | Reading only | No store uses a device whose model is `Paddock`. Only a made-up `/sys` has tested that. |
| During a wave one host lost power and another was wiped. `accept-loss` then cut two guests off. No answer was wrong. | `waves_in_a_mix_six` | None: it is [a known issue](../docs/known-issues.md#hangs-and-crashes). The cluster would have to know that the stand-in has discarded its old copy. |

The first cure of the third listed the reasons why a node takes no copy, and missed one: on four hosts, the next-ranked node is the slot's stand-in. The balancer now asks `may_open`.
A copy that stays in its node changes the slot's target, so a batch works the target out anew. What that costs the leader of a large cluster was not measured.

## What ran

Debug builds on three busy cores, with data in memory: 3 to 12 nodes, 1 to 4 drives each, on files and loop devices. After the first eight runs, 4 blocks had their copies counted instead of 48.

| Scenario | Runs that passed |
| --- | --- |
| `wave_and_a_second_failure_*`: seven waves each; the longest request took 0.24 to 0.74 s | 7 |
| `waves_in_a_mix_*`: four waves each, beside snapshots | 8 |
| `orphans_in_a_wave`; `two_of_three_beside_a_stand_in` | 2; 1 |
| `drive_changes_*`: eight changes each | 6 |
| `drives_*`; `rolls_beside_migrations_and_joins` | 3; 1 |

Those 28 runs had 2,229,736 requests, with no lost write and no wrong or changing read. Five of them ran without notes.
Four more failed as the first table says, and one [through its own fault](changed-tests/waves.md). Five were void, because together they filled their file system.
After the balancer's change, 788 seeds with several drives ran: 690 passed, 98 were checked in part, and none failed.

## Not tried

A device that hangs in the kernel, the package's service, a wave of a whole zone beside a second failure, and nearly full drives on real processes. The machine was too busy to judge the aim of 100 ms.

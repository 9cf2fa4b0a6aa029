# Many drives: how the cluster knows them, and which gets a slot

## The problem

A storage host has 4 to 24 drives, and a node took one. A node for each drive multiplies the leases, heartbeats and copies of the state. It also cannot tell a dead drive from a reboot,
so recovery waited ten minutes. Weights ignored sizes. [A thread for each drive](a-thread-for-each-drive.md) has the runtime's side.

Only the chosen designs were built. The alternatives in the first table are reasoned.

## The record

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a drive's id? | A number that the log draws. Or its node and its bay. | The second. A link's certificate then vouches for the drive, a slot's hosts follow without the state, and a store can be formatted before the log is asked. A replacement is the same drive with another store, which the rejoin rule already judges, so it needs no event. A row of the slot table grows from 32 bytes to 40. |
| A drive in another host? | Adopt it as an old copy. Or refuse it untouched. | Refuse. It would get other slots there, so its copies would save little. Untouched, it can go back to its own host and regain its seats. |
| How does one drive arrive? | An event of its own. Or `Arrive` with a shorter list. | `Arrive`. The state knows whether that process has rejoined already. |
| Who decides that a drive has failed? | Its node. Or the leader's clock. | The leader, with the stopwatches that time grace periods. The node says only what it sees. The exceptions are then a function of the state, and a reboot changes nothing. |
| What proves a drive within one process? | Its node's session, as before. Or each opening of its store. | The opening. A drive can now be exchanged for an old copy while its process runs. |
| How are weights configured? | Sizes, unless a weight is set. Or sizes times the weight. | The product. The first has no unit in which a set weight could be compared with a size. |
| Who corrects a small cluster's weights? | The leader, which logs them. Or every process. | Every process. The chance that a zone is among the first three has a closed form, so no event is needed. Zones are corrected and not nodes, since a zone's nodes already share it in proportion. |

The correction ends at 20 nodes, so that a large cluster's join moves data only to the new node. A cluster with unequal zones therefore moves some extra data when its twentieth node joins.

## Placement, in a model

`cargo run --release -p paddock-membership --example drives` runs the real state and balancer over modelled data. The cluster is 70% full.
The rates are assumed, and can be given: 400 MB/s of a drive, and 10 Gbit/s of a link.

| Nodes × drives | Fullest ÷ mean, as placed | After evening out | That moved | The largest drive dies: minutes | Copied ÷ held |
| --- | --- | --- | --- | --- | --- |
| 3 × 8 of 8 TB | 1.059 | 1.030 | 0.15% | 73.0 | 1.000 |
| 5 × 8 | 1.057 | 1.039 | 0.15% | 20.8 | 1.005 |
| 3 × 8 and 1 × 4 | 1.047 | 1.031 | 0.24% | 55.4 | 1.000 |
| 1,000 × 12 of 4, 8 and 15 TB | 1.234 | 1.173 | 0.32% | 7.1 | 1.000 |

Links set the time in the small clusters. Among three nodes, one link takes all 5.5 TB.

## What failed

- **Evening by bytes did not come to rest** among 1,000 nodes, with a tolerance of 3% alone. A 4 TB drive has about 30 slots, so one slot is more than that, and the excess passed from drive to drive.
  A drive must now be two of its mean slots over its share too.
- **A lost copy went to the drive with the fewest seats.** The large cluster then took 8.9 minutes, and copied 1.295 times what the drive had held, because evening out ran beside the recovery.
  It now goes to the emptiest by bytes. The model's wait for calm before the failure was lengthened in the same step, so the gain of each is not known.
- **Seats alone, or bytes alone, would not do.** By seats the fullest drive is at 1.234. By bytes, a new drive in a nearly empty cluster would get no slots, and stay empty as the disks fill.
  Two such rules could undo each other's moves, so the one for seats only sets a floor, which the other respects.
- **A drive that was missing for a whole process could escape the evidence of a revert.** Only the next process compares its predecessor's trail with the voters'. This was found by reading, and not by a run.
  That process now logs its finding for each drive that it leaves out.
- **The simulator first broke about ten drives a run.** Its operator then accepted so many losses that 12% of the runs were checked only in part. With half the weight it is 8%.

# Mirrors

## The problem

A site that was lost came back only from its backups: a night old, and after hours of restoring. A loop of `disk export --since` and `disk apply` kept a copy closer, but nothing kept guests from that copy, and a copy that nobody had written yet took a late diff after the VMs had been moved to it.

## Decisions

Only the chosen option of each was built. [The module](../runtime/backup/src/mirror/mod.rs) has the rules, and [the marks](../core/access/src/apply/mirrors.rs) their table.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How the sites talk | A protocol of their own, with trust between two authorities. | The store of the backups. The names of a few empty objects say all that either side needs. |
| What a standby's mark holds | One bit. After a crash, nothing would say which snapshot all disks of a group have, or which disks those are. | The group, the term, the side and the newest whole point. One event sets it for the group, and removes the earlier points. |
| A promotion | Rolling each disk back, and then clearing the bit. A paused command could roll a running guest back. | One event, which is refused if it is a step back, and changes nothing if it is a repeat. |
| Points that the standby merges, to spare its log | Every tenth point as an anchor. | Each point is applied. The standby's log takes 370 entries a second against the source's 259, so merging would not raise the limit by much, and a promotion has less to do. |
| A standby that falls behind | Thinning the source's snapshots, after which the sites may have no point in common. | The source stops at 32. Its next diff then covers the whole pause. |
| A damaged object, or a diff that does not fit | An operator's repair. | The standby deletes the point's note, or asks for a full copy. The source still has the snapshots. |
| That full copy | A new disk that takes the name. The group would have no whole point during the swap. | It overwrites the standby like a diff, so a failure is rolled back. |
| The last point of a demoted group | A flag on a point, which a late runner's snapshot could follow. | The highest number. A later snapshot with a lower one is passed over. |
| A disk's identity across the sites | An id that both keep. | Its name. A renamed disk is copied in full, and a checksum catches a reused name. |

The marks have stories and mutants in the simulator. They were not modelled, and no random run gives their commands.

## The audit log

A point of a backup cost two of the audit log's 250,000 records, and a mirror of 600 disks would have written about 100 a second. A share of its own for the runners would have needed a second numbering on every node.
In format 4 the runners' routine gets no record instead. Their removals have a command of their own, which takes only snapshots named `auto.*`, so an operator's removal of one is still recorded. That command also spares a snapshot that is being read, which the runner's comment had claimed, and the ordinary removal does not do.

## Speed

[The benchmarks](earlier-benchmarks.md#mirrors) have the figures. The first design met the goal, and nothing was tuned. Each group has its own moment in the period, so the lag is half the allowance plus one point's way.
On three cores shared by both clusters and the store, 40 disks at a lag of 8 s reached only 15 s. No stage waited: the cores were full.

## What we had wrong

- **A command and the service work on the same group.** The tests had few disks, and passed. With 600, two of three moves ended in an error and had to be typed again: the service had removed a snapshot or had a disk, and one attempt outlasted the command's patience. A step is now tried at least four times, after any failure that a runner can cause. In one of the two, `promote` got `EIO` from a disk that the service was applying too. We take that for a copy that had lost its disk or its base, and did not prove it.
- [A point could lack a disk](bugs/mirror-point-lacks-a-disk.md), if its runner raced with a demotion.
- The runner first listed the store and then the disks. Beside a second runner, it could then miss the acknowledgement of its oldest snapshot, and send that in full. We found that by reading.

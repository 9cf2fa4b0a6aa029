# Promises that have changed

[The list](../tools/audit/promise-list.md) had 64 entries at `cdf07e0`, and said that none would ever be weakened. Changes for new features then edited several in place. An independent review compared the two lists. The verdicts are model-labelled.
The original requirements, V1 to V11, are word for word as they were.

| Id | It said | Why it changed | Verdict |
| --- | --- | --- | --- |
| V21, V29 | The same, in older words. | Seats and fills got their names. | As strong. |
| V30 | A node may stop for a failed drive or sync. | Drives fail alone. | Stronger. |
| V31 | Removing a disk or snapshot frees its space. | Removed disks go to the trash, and clones keep what they need. | Weaker by design. A script that needs the space must add `--purge`. |
| V40 | A snapshot with clones, and a disk with snapshots, cannot be removed. | Drivers must delete a volume that has clones. | The refusal is gone. The clone must now survive the removal, which is harder. |
| V42 | `apply` refuses a bad diff before it changes anything. | A pipe cannot be checked first. | Stronger for a killed command. Weaker in that a refused diff may leave its disk larger. |
| V55 | Of two histories, the shorter stops. | [A stranger's longer log erased a cluster](bugs/stranger-s-event-log-erases-the-cluster.md). | The list was out of date. The one without a quorum stops. |

V65 to V76 are new.

The exceptions were those of `cdf07e0`, and are now today's. Those of V20 and V39 are gone, since their bugs are cured. V17, V23 and V38 have gained one, which other documents already stated.
The list no longer says how to check each entry. `git show 19ad37d0:tools/audit/promise-list.md` does.

## Since `f77e60a8`

V51 has lost its exception, and is stronger. `maintenance begin` could approve a wave while a gateway was cut off from another zone, and [probes have cured that](bugs/maintenance-approves-beside-a-cut.md#the-second-case).

V77 to V80 are new, for the upgrade and for who goes first at a drive. No other entry has changed.

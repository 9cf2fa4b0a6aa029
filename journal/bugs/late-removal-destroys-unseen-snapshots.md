# A late removal destroyed snapshots that its caller had never seen

## How it showed

An independent test of the operator's tools held `disk remove --purge --with-snapshots` at its question. Another admin then took a snapshot, moved the disk to another project, rolled it back or grew it.
The purge succeeded in all four cases. Reading showed more: a late roll-back dropped a new pending snapshot, a removal and `trash keep 0s` could pass each other,
and `trash purge --all` hit a disk that was restored, written and removed again during its question.

## Cause

The command rule was a list of the pairs of commands that somebody had thought of. For a removal it had only openings, renames and attachments. Two of the trash's commands named no position from before their question.

## Fix

A removal, purge or roll-back is `overtaken` by any command that has taken effect on its disk. A removal also is by a new reader of a snapshot, or a new stay in the trash. A shorter stay is by any removal.

A stored log must replay as before, so the checks belong to a new event, `StrictCommand`. Until format 3, the node checks before it proposes, which leaves a gap if that node is paused in between.
A position in each disk's record would also do, but every command would have to remember to set it. The remembered outcomes name their disks already.

## Cost

A removal that races with a harmless command, such as a new label, must be repeated.

## Test

*membership* `strict_commands.rs`, and *cluster* `a_late_purge_spares_a_disk_with_a_snapshot_that_its_caller_never_saw`.

# Other data that a drive failed to read for a while changed a snapshot later

## How it showed

In two stories. A gateway gave one replica other data under the same stamp. That drive failed to read the block during the reconciliation, or during its inspection, and read it again before a repair had replaced it.
The replicas then differed for good.
Found by an attack on [another fix](left-out-copy-is-accepted-unchecked.md).

## Cause

A comparison took a damaged copy for the same write as any good one with its stamp.

## Fix

A comparison has the good copy checked against the damaged one's checksum, and writes it under the next stamp if they differ.

If there is no good copy, nothing can be compared, since each store keys its checksums. So the comparison waits while a drive only fails to read the block.
It need not if no standalone gateway could write the layer, or if a quorum has overwritten the block in a reopened layer, through which every reader goes.

## Cost

One more round trip for a step that meets damage. While such a block cannot be read, other hosts wait for that snapshot and the disk's later ones, or the replica stays left out, until the drives read it or are replaced.
As everywhere, bytes that fail their checksum are not waited for.

## Test

*sim* `other_data_that_a_drive_fails_to_read_during_the_reconciliation_does_not_show_later` and `other_data_that_a_drive_fails_to_read_during_the_inspection_does_not_show_later`, with three mutants.

## Attack

`no_mix_of_unreadable_and_corrupt_copies_lets_the_replicas_of_a_snapshot_differ` makes each of the three copies sound, unreadable or corrupt during a reconciliation, with other data or zeroes on one. The replicas agreed after every mix.
The inspection and the look into a reopened layer were only read.

A copy [still escaped](repair-hides-other-data.md) if its data was on the way to a third replica, and it was repaired or corrupted before the comparison heard it. That is fixed.

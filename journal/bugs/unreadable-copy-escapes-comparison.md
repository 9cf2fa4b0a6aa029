# Other data that a drive failed to read for a while changed a snapshot later

## How it showed

In two stories. A gateway gave one replica other data under the same stamp. That drive failed to read the block during the reconciliation, or during its inspection, and read it again before a repair had replaced it.
The replicas then differed for good.

## Cause

A comparison took a damaged copy for the same write as any good one with its stamp.

## Fix

A comparison has the good copy checked against the damaged one's checksum, and writes it under the next stamp if they differ.

If there is no good copy, nothing can be compared, since each store keys its checksums. So the comparison waits while two drives only fail to read the block, or one does and a replica is left out.
It need not if no standalone gateway could write the layer, or if a quorum has overwritten the block in a reopened layer, through which every reader goes.

## Cost

One more round trip for a step that meets damage. While such a block cannot be read, other hosts wait for that snapshot and the disk's later ones, or the replica stays left out, until the drives read it or are replaced.
As everywhere, bytes that fail their checksum are not waited for.

## Test

*sim* `other_data_that_a_drive_fails_to_read_during_the_reconciliation_does_not_show_later` and `other_data_that_a_drive_fails_to_read_during_the_inspection_does_not_show_later`, with three mutants.

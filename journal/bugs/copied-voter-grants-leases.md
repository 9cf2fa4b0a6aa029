# A voter granted leases beside a copy of its drive

## How it showed

In a consensus test. A copy of a voter's drive helped one voter to report a gateway gone. The original, which reached no other voter, and the third voter then renewed that gateway's lease for as long as they liked.
Found by an attack on [another fix](copy-of-a-voter-votes-beside-it.md).

## Cause

Only Raft and the surveys ignored [an earlier boot](copy-of-a-voter-votes-beside-it.md). A reply to a heartbeat named none.

## Fix

A reply names its voter's boot, and the newcomers that the voter knows of. It counts for no lease if the log, or another reply of the last lease, has a later boot of that voter.

## Cost

A reply to a heartbeat is up to about fifteen bytes longer, and more while there are newcomers.

## Test

`a_voter_grants_no_lease_beside_a_copy_of_its_drive`

## Attack

The lease rule has a second half, which the fix had left out: the original [still helped to report a process gone](copied-voter-reports-others-gone.md) whose lease the copy renewed. That was staged, and is fixed.

The granting was only read, and nothing was found. A lease runs from the oldest reply that counts, so replies from before the survey cannot be made to last, and the copy listens for a whole lease before it accuses.
A voter that has [forgotten the boot](note-forgets-a-boot.md) would have granted beside the original too.

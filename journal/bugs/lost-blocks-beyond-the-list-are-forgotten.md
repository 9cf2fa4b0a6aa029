# Status said "three copies" while lost blocks that a scrub had found were still lost

## How it showed

Found by a trial of the operator's tools, on real processes. A hundred blocks had rotted on all replicas. The operator overwrote each that status named, until it named none. Twenty-five still read as `EIO`.
`scrub` also gave the length of its full lists as the number of unrepaired blocks, and `BLOCKS_LOST` named no disks in JSON.

## Cause

A node lists 64 blocks, and rechecked only the objects on that list. One that did not fit was forgotten until the next scrub.

## Fix

When a full list gets room, the node rechecks the versions of all its objects before it shortens the list. That needs no memory of what did not fit, so it outlasts a restart.
`scrub` says "or more" if a list is full, and the code names its disks.

## Cost

One read of versions for each object, one at a time, whenever a full list gets room. The list stays as it was until that has ended. A hostile host can cause this again and again.

## Test

`a_lost_block_that_did_not_fit_the_list_is_named_once_the_listed_ones_are_overwritten` and `a_full_list_does_not_pass_for_the_number_of_unrepaired_blocks`

## Attack

On real processes, a trial lost 223 and then 295 blocks of three disks on six nodes, and overwrote what status named while nodes were stopped, killed and lost their notes.
Status named every block in the end.

# A copy that had grown refused its source's next diff

## How it showed

An independent test of the operator's tools grew the copy of a disk that ends within a block. Its second diff was refused as made from another base. That test also saw `import` ignore `--size` for a backup.

## Cause

A short last block is hashed without padding, so it has another hash in the larger copy.

## Fix

If the checksums differ, `apply` works out what the copy's would be with that block as short as the diff's, provided that the rest of it is zeroes. The hash cannot change, since stored diffs have it. `import` refuses a size that is not the backup's.

## Cost

None. A diff during which such a source has itself grown is still refused by a larger copy, since it does not say how large its base was.

## Test

`a_chain_goes_on_although_its_disk_ends_within_a_block_and_the_copy_has_grown`

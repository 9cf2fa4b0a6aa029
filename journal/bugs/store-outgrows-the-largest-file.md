# A store outgrew its file system's largest file, and its node never started again

## How it showed

On an ext4 whose files end at 16 GiB, small writes to 4,100 objects stopped every node with `EFBIG`, also at each later start. An ordinary ext4
has that limit at 16 TiB, which a capacity above 8 TiB could pass.
Found by the outside check of cdf07e0.

## Cause

The file could grow to twice the capacity, whatever the file system allowed.

## Fix

Each start finds the largest file by `lseek`, and the extents end there. Status and `NEAR_FULL` already cover the extents.

## Cost

On ext4 a store holds about 4.1 million objects with data, however large its capacity.

## Test

`a_store_is_full_before_it_outgrows_the_largest_file_of_its_file_system_as_root`

## Attack

The search for the largest file and the limit on extents were read, with no finding.

## It came back

The page store was built without that search, and the test went, since its file system has no `fallocate`. By reading, a store of over 16 TiB on ext4 would then have failed its drive with `EFBIG`, with no warning before.
A file's capacity is now at most fifteen sixteenths of the largest file, so its share of the data and `NEAR_FULL` follow. Taking `EFBIG` for a full file system was rejected: the drive would have kept too large a share.

`a_store_s_capacity_stays_below_the_largest_file_of_its_file_system_as_root` checks the capacity. No test fills such a store, since the lowest limit of an ext4 that has `fallocate` is 2 TiB.

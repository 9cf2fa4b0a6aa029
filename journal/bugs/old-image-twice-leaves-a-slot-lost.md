# Putting an old image back twice left a slot `DATA_LOST`

## How it showed

A and B were stopped. B started with an empty drive, and A twice with one old image. Then B's own drive was put back, and the slot still waited for `accept-loss`. With the image put back once, it did not.
Found by a trial on real processes.

## Cause

B's drive [counts](drives-that-are-put-back-are-not-trusted.md) if A can have shared no write with B's replacement. The state judged that by A's last loss of data, which the second image moved to after B's replacement.
But A was untrusted by then, and two untrusted replicas acknowledge no write together.

## Fix

The record of a replaced drive says when its node stopped serving with it. That epoch is used if the node has been untrusted with the slot ever since.
It is the one that the first loss gave, so a drive counts only where it would have without the later losses.

## Cost

The state has a new encoding. The event log has format 7, and control messages have version 5.

## Test

`a_drive_that_is_put_back_counts_although_another_replica_was_given_an_old_image_twice`.
`a_drive_that_is_put_back_waits_for_the_one_that_shared_a_write_with_its_replacement` shows the other side.

## Attack

On real processes the image was put back three times, and the slot recovered with no operator and read right from each pair of replicas. When A's own drive had shared a write with B's replacement, the slot showed `DATA_LOST` until that drive was back too, and the write was then read. Nothing was found.

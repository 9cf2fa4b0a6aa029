# A read waited for ever for space, beside a lost seat that was never levelled again

## How it showed

Seed 73200201307 of `many-workers`, at 81fcd6f6, in an independent run of fresh seeds. Two verified holders had the same data, and a read of their unclean disk never ended.

## Cause

Beside a lost seat no read can hear every replica, so each writes its blocks again, and one holder was too full for that. A levelling would have ended the need.
The first had been called off during a fault, and the lost seat's drive was being filled since. The leader interrupts such a fill only if the drive has no room for one more slot of average size.
This slot was larger, so its fill never fitted, and never gave way.

## Fix

The fill also gives way, after its usual turns, if a disk in the slot is unclean.

## What remains

Seed 6081716 ends in the same wait, with an unverified holder and an unverified stand-in that are both full. No levelling can open there, so that read needs space, as promise 4 allows. Why its blocks needed new stamps was not traced.
`an_unclean_disk_is_read_beside_a_full_stand_in_and_a_full_holder_that_have_lost_power` stages such a wait, and is expected to fail.

## Cost

A rebuild in the slot of an unclean disk can be interrupted by a levelling, at ever longer intervals. It keeps what it has fetched.

## Test

`an_unclean_disk_is_read_in_a_full_cluster_although_the_first_levelling_of_a_lost_seat_has_failed`.

## Why that read must wait

In the story only A has the write. The other two holders are unverified and have no room for it, and nor has the returning drive.
In one run it was never answered. In another, B acknowledged it and lost it with its power. The drives and the log are the same, so the read may not return the older data.
Nor may it return the write from A alone: in the first run A's death would then be the only bad drive, and would take back what a guest has read. An error would fail a request that can be served once there is space.

# A vouch for a stand-in outlived its second loss of power

## How it showed

An independent test of the core suspected it by reading, and a story showed it. A stand-in lost power before it had answered anything, stored a write, and lost that in a second loss of power. It was then verified.

## Cause

A gateway [vouches](../vouching.md) with no watermark for a stand-in that has acknowledged nothing. It kept that vouch for as long as the seat was unverified, although such a drive takes writes.

## Fix

The drive's next rejoin ends such a vouch. One with a watermark names its boot already.

## Cost

Such a slot waits for `accept-loss`.

## Test

`no_vouch_verifies_a_stand_in_that_has_lost_a_write_in_its_second_loss_of_power`

# Resuming a roll ends its wave's longer grace

## How it showed

`roll --grace 1h` was interrupted and run again. A node that was still rebooting went `Out` at once. A reservation that expired did the same, while status showed the whole grace.
Found by the outside check of cdf07e0.

## Cause

The longer grace belongs to the reservation. `roll` ended that before it made the next, and its expiry took no account of an absent node.

## Fix

`roll` renews its reservation in one command, and keeps the old one if that is refused. A reservation's time stands still while its node is away.

## Cost

The command that begins maintenance has a new field.

## Test

`resuming_a_roll_neither_ends_the_longer_grace_of_its_wave_nor_reboots_it_again`, `a_maintenance_reservation_does_not_expire_before_the_grace_that_it_gave`

## Attack

A renewal that named no grace, as from a roll that was resumed without `--grace`, still put an absent node out. A renewal now keeps the longer grace. Test:
`a_renewal_does_not_shorten_the_grace_of_a_node_that_is_away`.

# `accept-loss` said that nothing was known to be lost, although blocks would stay unreadable

## How it showed

In a seeded run two full replicas had rebuilt only their stamps, and the third was wiped. `accept-loss` took the slot for merely unverified, and some of its blocks then read as `EIO`.
Found by [a fresh seed](../fresh-seeds.md).

## Cause

The plan counts trusted copies, and a copy of stamps alone is trusted. That is right for the clients, which can read no older data and so need not be cut off. But the operator was told that nothing
was known to be lost, while the remaining replicas were listing damaged blocks.

## Fix

The plan names the slots in which a remaining replica lists damage, and the command says that those blocks may stay unreadable. The error itself is [a limit of promise 7](../../docs/promises.md#7-a-bad-drive-tells-no-lies).

A list comes a moment late, and holds 64 blocks, so at first the warning could still be missing. The plan now also names a slot if a remaining replica's list is full,
if that replica is recorded as having only stamps, or if data was ever given up in the slot. A rebuild of stamps alone is always one of the last two.

## Cost

The loss that the API shows has one more field, `damaged_slots`. It can name slots in which every block has its data.

## Test

`a_plan_names_the_slots_in_which_a_verifier_may_have_the_last_data_of_a_block` and `a_plan_names_the_slots_whose_damage_no_list_shows`.
In `accepting_a_loss_warns_of_a_block_of_which_only_stamps_are_left` the two full replicas lose power before they have listed anything. It failed until the second part of the fix.

## Attack

The first part was staged only beside a replica that is left out, where a copy of stamps alone [now makes the slot count as lost](left-out-copy-is-accepted-unchecked.md).

A trial attacked the second part with three variants of blocks that had only their stamps left. Each `EIO` had been announced. The control gave no false warning.

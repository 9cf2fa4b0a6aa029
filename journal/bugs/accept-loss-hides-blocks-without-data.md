# `accept-loss` said that nothing was known to be lost, although blocks would stay unreadable

## How it showed

In a seeded run two full replicas had rebuilt only their stamps, and the third was wiped. `accept-loss` took the slot for merely unverified, and some of its blocks then read as `EIO`.
Found by [a fresh seed](../fresh-seeds.md).

## Cause

The plan counts trusted copies, and a copy of stamps alone is trusted. That is right for the clients, which can read no older data and so need not be cut off. But the operator was told that nothing
was known to be lost, while the remaining replicas were listing damaged blocks.

## Fix

The plan names the slots in which a remaining replica lists damage, and the command says that those blocks may stay unreadable. The error itself is [a limit of promise 7](../../docs/promises.md#7-a-bad-drive-tells-no-lies).

## Cost

The loss that the API shows has one more field, `damaged_slots`. A node lists at most 64 blocks, so the count of slots can be too low.

## Test

`a_plan_names_the_slots_in_which_a_verifier_may_have_the_last_data_of_a_block`
`accepting_a_loss_warns_of_a_block_of_which_only_stamps_are_left` is expected to fail. The two full replicas have lost power there, and the warning is still missing a minute later.

## Attack

Staged only beside a replica that is left out, where a copy of stamps alone [now makes the slot count as lost](left-out-copy-is-accepted-unchecked.md). By reading: the list of damage is capped and comes a moment late,
as "Cost" says, so the warning can still be missing. No read is wrong for that, since those blocks give `EIO`.

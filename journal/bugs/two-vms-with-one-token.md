# Two VMs with one token on one host both wrote

## How it showed

Two QEMUs that were started from one configuration overwrote each other's blocks, with no error. Found by an independent trial.

## Cause

A token was the whole key, so the second process passed for another connection of the first.

## Fix

From format 4, the key also names the process, where the gateway can see it. See [One writer](../one-writer.md).

## Test

`a_second_process_with_a_guest_s_token_or_name_is_refused_until_that_guest_has_ended`.

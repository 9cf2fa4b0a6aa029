# `accept-loss` failed with 40,000 disks

## How it showed

It ended with "413 Payload Too Large", and the disks stayed stalled.
Found by the outside check of cdf07e0.

## Cause

The client sent back every slot and every disk's name, and a request may have 2 MiB.

## Fix

It sends a fingerprint, and every process works out the slots and disks from the state.

## Cost

Applying the command visits every slot and disk twice, in an entry of its own.

## Test

`a_loss_is_accepted_although_the_names_of_its_disks_would_not_fit_in_a_request`.

## Attack

With a client that sends the whole loss again, the test fails with the same 413.

# A slot moved away from a drive that had been put back, once its node was `Out`

## How it showed

Found by the trial that attacked [the wait for a failing drive](one-failed-read-costs-the-last-good-copy.md), on real processes. The drive failed its reads, so the operator stopped the node to make an image, as the guide says.
The grace ended, and the slot was handed over. When the image was put back, the node deleted the last good copy.

## Cause

A move waited for a node that is `Out` only if its copy was trusted, and a drive that is put back is not.

## Fix

It also waits for a node to which a replaced drive has been put back.

## Cost

The state never forgets that, so a slot with a lost block may wait for such a node although its drive has since been wiped. `node remove --force` ends the wait.

## Test

`a_slot_waits_for_a_drive_that_was_put_back_and_failed_its_reads_although_its_node_is_then_out`

## Attack

On real processes at 7406a7ea, another trial ran both cases that had lost the blocks, once each: the node was stopped for an image, or cut off, for twice the grace period. Every block came back. No new case was tried.

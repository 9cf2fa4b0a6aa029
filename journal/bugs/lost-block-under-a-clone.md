# Status named the wrong disk for a lost block under a clone

## How it showed

All copies of a block of `a@s` rotted, and `web` was its clone. The operator overwrote the block in both disks and removed the snapshot, as the runbook said. Status went on naming `a`, never named `web`, and `wait` failed for good.
An independent test of the operator's tools found it on real processes.

## Cause

Status named the disk that owns the layer, even if only clones keep it.

## Fix

Status names the clones over the layer, at any depth. It and the runbook say to flatten or purge them, which frees the layer.

The condition cannot end by itself, because the replicated state does not know which blocks a clone has overwritten.

## Cost

The operator must flatten each clone, which takes space.

## Test

`status_names_the_clones_that_keep_a_lost_block_and_its_advice_ends_the_loss`.

# When a second replaced drive is put back, the first can lose a write that it has acknowledged

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

Found on real processes by a trial that attacked [another fix](rebuild-s-end-deletes-a-new-write.md#the-second-fix-caused-two-wrong-answers). A replaced drive was put back, and gave its slot up. Before it was rebuilt, it acknowledged a write with a second replica.
That one's drive was then replaced and put back too, and the end of its rebuild emptied the first. It died before anyone had copied from it. Status showed `DATA_LOST`, and after `accept-loss` the block read as zeroes.

## Cause

A drive that is put back beside an untrusted replica keeps the slot, and is emptied when that one has been rebuilt. The state does not record whether it did keep the slot, so one that gave it up is emptied all the same.

The bug is older than that fix. But the fix widened it to slots with an acceptance that lost no data, where it now shows in 3 of 3 runs and showed in none of 2. We kept the fix, since without it a snapshot changes with no error.

## What was tried

We spared a copy whose node's boot has been logged. That cured it, but three stories then read a write that had been ruled out. A cure needs the state to record which slots a drive has kept, which we did not build.

## Test

`a_drive_that_was_put_back_keeps_a_write_that_it_has_acknowledged_when_a_second_one_is_put_back` is expected to fail.

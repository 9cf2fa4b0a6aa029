# A node whose file system was nearly full refused writes again after a restart

## How it showed

Removing a small disk let guests write again, but only until the node restarted.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

A store that is low on space may refill what it has deleted since the shortage began. That level was kept only in memory.

## Fix

The level need not be stored. The space that the store keeps free beyond it is for the long segments of the write-ahead log that were open when the shortage began.
A store that has just started has none, and writes only short ones while it is low on space. So it may take all that is free, but for what those need.

## Cost

After a restart, a store may take up to a few hundred MiB more of a nearly full file system. It still leaves the share of the event log and of other programs.

## Test

`a_store_that_is_low_on_space_still_refills_what_it_has_deleted_after_a_restart`.

## Attack

Read, with no finding. A store that starts low on space takes no more than is free at each look, less what its short segments need.

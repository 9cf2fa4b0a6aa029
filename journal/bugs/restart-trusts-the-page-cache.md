# After a failed write, a restarted node acknowledged what only its page cache had

## How it showed

Where io_uring is forbidden, a drive failed one write. The node stopped, was started again, and acknowledged the repeated write, which was not on
its drive. The loss of one other replica then lost it. The event log and the overflow area were read in the same way, with io_uring too.
Found by the outside check of cdf07e0.

## Cause

Linux keeps a page that it has failed to write, marked as clean. Recovery read through the page cache, found the commit whole, and its own
sync succeeded. Besides, Linux reports such a failure to only one of two syncs that run at once.

## Fix

The store's file and the overflow area use direct I/O from the moment they are opened, with either backend, and the event log is read that way.
Where a file system refuses direct I/O, the cache is synced and dropped instead. Syncs of the store run one after the other.

## Cost

Without io_uring, reads are no longer cached. A start, and the overflow area, write past the cache. A commit's sync can wait for a
checkpoint's. None of this was measured.

## Test

`as_root_a_write_that_the_drive_failed_is_not_acknowledged_from_the_page_cache_after_a_restart`,
`as_root_an_event_that_only_the_page_cache_has_is_written_again_after_a_restart` and `no_sync_succeeds_while_an_earlier_one_may_yet_fail`.
The overflow area shares the store's code, and has no test of its own for this.

## Attack

Read the paths of direct I/O and of syncs, and found nothing. The outside script behaves on both file systems. The overflow area was not tried.

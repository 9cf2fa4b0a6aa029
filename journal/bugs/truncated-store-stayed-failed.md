# A store that was truncated under its node stayed failed

## How it showed

`a_store_that_is_truncated_stops_and_is_rebuilt_and_a_log_is_written_again` failed in one of three runs of the whole suite. The node logged that the file "holds something that is not a Paddock store", and never formatted it.

## Cause

A node notices within a second that its file has shrunk, and the store goes on writing until then. Most of those writes land beyond the first 32 pages, which alone decide whether a file is blank.
A checkpoint's root lands in the second page. The file then has no superblock and is not blank, so it is a stranger's, and is refused.

Our first guess was the encrypted label, and our second any write after the truncation. A test with a guest's write passed. One that puts the root back after the truncation failed with the same line.
That a checkpoint wrote that page in the failed run is an inference: nothing else writes among those pages without a superblock.

## Fix

Once the store is closed, the supervisor empties a file that it has seen shrink and whose first page is now zeroes. Such a file was cut to under a page, so it has nothing but the late writes.
A file that has lost only its end is left alone, since it may hold the last copy of something. If the node dies within that second, the file is refused as before, and the log says what to do.

Test: `a_store_that_is_written_after_it_was_truncated_is_rebuilt`.

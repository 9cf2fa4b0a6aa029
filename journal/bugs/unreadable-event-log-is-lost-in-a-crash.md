# A voter lost an unreadable event log if it crashed while setting the file aside

## How it showed

By reading [the fix for read errors at a start](read-errors-at-a-start-erase-the-event-log.md), and then in a unit test. After the crash the old log was the spare file, and the next snapshot overwrote it.
On a file system that cannot exchange names it was lost without a crash.
Found by an attack on [another fix](read-errors-at-a-start-erase-the-event-log.md).

## Cause

The new file took the log's name first, and the old one got a name of its own only then.

## Fix

The old file is renamed first, and the folder is synced. That needs no exchange of names.

## Cost

A crash between the two renames leaves a node with no log, which recovers like one with an empty drive.

## Test

`a_log_that_could_not_be_read_outlives_a_process_that_ends_while_it_sets_the_file_aside`

## Attack

By reading: after a crash between the two renames the node has no log and so no claim. It never reads the spare file, and a second attempt after a lack of space sets nothing else aside. Nothing was found.

# Read errors at a start make a node erase its store

## How it showed

Both checkpoint records could not be read for one start. The node formatted its store, and logged only that it had started. With that on two nodes, data was lost.
Found by the outside check of cdf07e0.

## Cause

An unreadable page became noise, so recovery could not tell it from a corrupt one, and a store that is corrupt beyond repair is formatted. In the same way an unreadable page of the last commit passed for a
torn write, and unreadable frames for the end of the log.

## Fix

Recovery counts a page as unreadable only after three failures, between which the drive has read a superblock. If it reads none, the start fails. The start also fails, naming the page and writing nothing, if an
unreadable page would otherwise cost the store, a commit, or more than one block of logged data. One unreadable page of the last commit costs its block, and no longer the commit. A node that does format a corrupt store logs a warning.

A single such block [keeps its page](start-gives-up-an-unreadable-block-of-the-log.md). [So does a table page](unreadable-table-page-is-given-up.md).

## Cost

A node with several bad sectors in those places does not start until they can be read, or its drive is replaced. It used to erase or roll back its store, and be rebuilt.

## Test

`a_store_that_cannot_be_read_is_neither_formatted_nor_cut_short` in the conformance suite, and `core/store/tests/store/read_errors.rs`.

## Attack

The outside script behaves. Two new random tests ran for over 1,400 seeds each, and found nothing: `reads_that_fail_on_and_off_during_starts_lose_nothing_silently` and
`a_page_of_data_that_some_starts_cannot_read_loses_nothing`. [The event log had the same bug](read-errors-at-a-start-erase-the-event-log.md).

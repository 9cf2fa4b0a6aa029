# A store does not start if two pages at its log's end cannot be read (open)

## How it showed

An independent review of the journal listed it. A test then made the two unused pages after the last frame unreadable, and the start was refused.

## Cause

Two pages are enough for a commit and its seal, so the start refuses to go on without them.

## Why it stays

In one run the log ends before those pages. In another they hold a commit that was answered, and its seal. The rest of the log is the same, and the commit's data lies in a page that no readable record names.
A start that goes on as if the log were whole therefore loses an acknowledged write in the second run.

The store could instead start, and report that it has lost commits. That was not built. It would overwrite the pages, although the drive may read them again later, which [has cost data before](read-errors-at-a-start-erase-the-store.md).
The refusal costs one drive's copies, which the cluster makes anew, and keeps every block.

## Test

`a_store_starts_although_the_two_pages_after_its_log_s_end_cannot_be_read` plays both runs. It demands the refusal in the second, and is expected to fail in the first.

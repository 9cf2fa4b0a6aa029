# A replaced VM resumed on a disk that `disk apply` or fio had changed

## How it showed

An independent test of the clients left a VM's gateway dead for longer than the hold, and changed the disk elsewhere with `disk apply`, or with fio. The VM then reconnected, read the new contents and overwrote them, with no error.

## Cause

A lapsed key may resume if the writer that displaced it has written nothing. The gateway noted a write inside the rule for late writes, from which copies and fio were exempt. So they always counted as having only read.

## Fix

The gateway notes a write where it checks that the client may write, which every write passes. That also keeps a copy that has written from passing for a brief inspection.

The report also suggested forgetting the displaced keys when a diff begins. That needs a new event, and gains nothing: a diff that writes no block changes no byte, and one that is undone revokes every key.

## Cost

None. A gateway of 0.2.0 has the bug until it is upgraded.

## Test

*sim* `a_guest_resumes_after_a_copy_or_shared_writers_only_if_they_have_written_nothing`.

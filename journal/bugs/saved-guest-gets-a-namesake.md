**Superseded by [one writer](../one-writer.md).** What this file leaves open is no longer so.

# A guest came back to a later disk or snapshot of the same name

## How it showed

An independent test of the clients took a disk from a VM, gave its name to a clone, and restored the saved VM. That read older data with no error, and overwrote its successor's write.
It also removed a snapshot under a VM, took another of that name, and migrated the VM, which then read the new one.

## Cause

A guest comes back by name, but [the loss that outlasts its process](replaced-guest-migrates-back-in.md) went by the disk's id. Snapshots were left out of that rule.

## Fix

A disk that gives its name up leaves its losses with that name too. A snapshot that is removed under a hypervisor or a named reader leaves one with its name. Gateways get both in their excerpts, and `readmit --force` clears them.
The state has one more table and an excerpt one more part, both only in format 3. The rule begins with a new `WatchLosses`, since an independent test showed a log with the old one replaying to another digest.
A gateway of an earlier build of format 3 cannot read that part. No release has such a gateway.

## Cost

A rightful VM of the later export needs that command too. A backup with a name that was killed counts like a guest, since it may have been a proxy. Such a name stays in the state until the command, as a bar does.

## Test

*cluster* `a_replaced_guest_that_was_saved_is_not_restored_on_a_later_disk_of_the_same_name` and `a_guest_whose_snapshot_was_removed_does_not_arrive_at_a_later_one_of_the_same_name` failed without the fix.

# The trash was purged before its time, with no warning

## How it showed

A review of the stated limits listed it. Once any one drive was over 75% full, the leader purged the trash, oldest first. `NEAR_FULL` warns only at 80%, and one full drive is no full cluster.
A guest that wrote faster than that purge still got `ENOSPC`.

## Cause

The trash was meant to cost guests nothing, and so gave up data that an operator had been promised for a day.

## Options

| Option | Verdict |
| --- | --- |
| Purge at 90 or 95%, after the warning. | One guest can go from 80% to that in minutes, so the promise would still not hold. |
| Purge only once a write is refused, and have the write wait. | Any tenant could still destroy another's trash, and every gateway would need to know of it. |
| **Never purge early.** | Chosen. The mechanism is deleted, and `NEAR_FULL` and `RECOVERY_HELD` name the trash. |

## Cost

A guest can get `ENOSPC` while the trash holds space, until an operator purges that or its time is over. That answer is now true: no space is about to be freed.

## Tests

`the_trash_keeps_its_disks_in_a_cluster_that_is_nearly_full_and_status_names_it`, `a_full_cluster_keeps_its_trash_until_an_operator_purges_that`

# A gateway could have slots compared without end, by detaching a disk or restarting

## How it showed

By reading, and then in a story: forty detaches that claimed to owe hints had a replica compare the whole disk forty times. A disk of 64 TiB has about 16,000 slots, and a gateway may have a thousand events ordered each second.
Repairs come before anti-entropy, whose cycle `paddock wait` needs in order to overrule a gateway.
Found by an attack on [another fix](wait-passes-with-two-copies.md).

## Cause

Replicas took a disk whose [hints may be lost](wait-passes-with-two-copies.md) as a hint, but did not apply the rate limit for hints.

## Fix

Those slots count against the gateway's limit. Beyond it the disks wait in a set, which holds each once, and count as behind.

## Cost

Beyond 16,384 slots of one gateway's disks on one node, the comparison goes at 1,000 slots a second.

## Test

`a_gateway_that_keeps_detaching_with_hints_owed_has_slots_compared_no_faster_than_by_hints`.

## Attack

Staged in the simulator. A gateway that attaches more disks than the state lists, 4,096, overflows the list with each restart. Every replica then compared all its slots at once, outside the limit.
Those slots now wait for the limit of the gateway that was listed last. Test: `a_gateway_that_keeps_restarting_with_thousands_of_disks_has_slots_compared_no_faster_than_by_hints`, which failed before.

Removing a disk whose slots wait broke nothing, and the next disk got its third copy: `slots_that_wait_for_the_limit_on_hints_are_compared_although_a_disk_before_them_is_removed`.

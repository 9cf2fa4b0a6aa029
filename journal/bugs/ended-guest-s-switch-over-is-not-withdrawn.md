# A destination's request for the disk outlived the guest whose write made it

## How it showed

Once, in a full run of the tests on an idle machine. A destination was cut off, a guest's first write waited there, and that guest ended. The source's guest wrote on.
The destination returned, and a new client opened the disk there and read it. The data was right, but the source's next write failed with `EIO`. A story now shows that every time.

## Cause

The destination proposes `SwitchOver` as soon as a write waits, and that can still be ordered after the write [has been given up](source-writes-after-a-cancelled-migration.md).
The request ended only when the destination released its claim. So any other client there kept it in force, and the disk moved although nothing wanted to write.
It even outlived a claim that was taken after its hold, if the migration went on.

## Fix

- While the source has a claim, a destination proposes the attachment that completes a migration only while a write waits there. That keeps the disk with the source.
- A destination whose view shows its request, and that has no write waiting, withdraws it. That lets the source attach the disk again. The rule needs no memory, so it holds however late the request is logged.
- Both events name the claim and the number of withdrawals so far. A repeat therefore neither revives a request nor ends the next.
- The request ends with the claim, however that ends.

A gateway that restarts needs nothing new, since a request counts only for the process that made it. Heartbeats carry no request: one that makes the process count as running again only brings back a request that it then withdraws.

## What remains

The destination has proposed its attachment, with the write still waiting, and the guest ends before that is logged. In another run the guest is well. The voters have the same messages in both until they decide, and in the second they must move the disk.
A further round of confirmation would only move that moment, since some message is the last. The outcome is the same as if the guest had ended just after the disk had moved, and `--cancel` is refused, as it then is.
The source has already detached the disk by then, or has been reported gone.

A guest over TCP that [ends unseen](unanswered-write-lands-after-a-snapshot.md#what-remains) still has its write waiting, as far as any process can tell.

## Cost

A new event, and a counter in the migration's state and in `SwitchOver`. A request that is logged late still makes the source detach the disk, until the withdrawal follows. Its I/O waits meanwhile, and its writers over TCP or behind proxies are hung up on,
as whenever a source loses its attachment.

## Test

*sim*, with a mutant each: `a_request_for_the_disk_that_is_logged_after_its_guest_has_ended_takes_no_disk_for_the_next_client` and `a_source_gets_back_the_disk_that_it_has_detached_for_a_guest_that_then_loses_its_connection`.
Also `a_late_event_neither_brings_a_withdrawn_switch_over_back_nor_withdraws_the_next`, `a_switch_over_ends_with_a_claim_that_is_taken_although_the_migration_goes_on` and `a_request_for_the_disk_does_not_outlive_the_gateway_that_made_it`.

*cluster* `a_write_of_a_guest_that_ended_at_a_destination_that_was_cut_off_does_not_take_the_disk` cannot meet what remains: its guest ends before the destination can have heard that its request was logged.
That is staged in `a_guest_that_ends_while_its_gateway_s_attachment_is_on_its_way_takes_no_disk`, which is expected to fail.

## Attack

On real processes, a trial ended guests at a destination 158 times while their first write was unanswered, with either gateway cut off, the source paused or the destination killed, and then opened the disk there again.
No read was wrong, no such write landed, and in all 128 runs with a fault the source kept its disk. It moved in 9 of the 30 runs whose guest ended within 3 ms of its write, with no fault, which fits [what remains](#what-remains).

# Thousands of disks that closed at once stalled other guests

## How it showed

In a run on separate machines, 4,000 disks were detached at once under overload, and other guests waited for up to 9 s.

## Cause

Drives and gateways did work for all changed, listed or open disks in one turn, and gateways repeated it at every view.

## Fix

They look only at what has changed or is their own, and do long work in slices. [The design](../many-open-disks.md#thousands-of-disks-at-once) lists each case, with its figures and its cost.

## What remains

On a host with no core to spare, guests still wait for one.

## Tests

`a_drive_serves_requests_while_it_goes_through_the_disks_of_a_gateway_that_has_ended`, `a_drive_that_has_rejoined_serves_requests_while_it_goes_through_its_slots`, `a_turn_takes_no_more_of_ten_times_as_many_and_a_stream_of_views_starves_none`, `a_slow_log_gets_no_more_repeats_of_ten_times_the_proposals_and_lost_ones_are_all_repeated` and `an_earlier_view_is_freed_by_the_thread_that_installs_and_not_by_its_last_reader`.

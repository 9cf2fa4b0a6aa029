# A gateway that stopped left a long request on a limited disk unanswered

## How it showed

An independent test of the clients suspected it from reading. On real processes, a zeroing of 32 MiB with `NO_HOLE`, on a disk limited to 1 MiB a second, got no answer after SIGTERM, and the stop took all its three seconds.

## Cause

A stop started what waited for the disk's limits, but only once. A front end submits each part of a long request when the last has ended.

## Fix

A worker that is stopping starts each further part at once too. So a disk can pass its limits by the rest of its requests at a stop.

## Test

*cluster* `a_gateway_that_stops_finishes_every_part_of_a_long_request_on_a_limited_disk` fails without the fix.

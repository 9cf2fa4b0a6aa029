# No link formed over a round trip of 400 ms

## How it showed

A review of the journal found it by reading.

## Cause

Every dial was given up after 400 ms, so that a lost SYN does not cost the second that TCP waits.

## Fix

The second of a row of failed dials gets 950 ms, and so does every sixteenth after it. A longer round trip is no use, since a link ends when data goes unacknowledged for 1.5 s.

## Cost

About one link in eight returns up to half a second later after a partition, by arithmetic.

## Test

`a_dial_that_has_timed_out_is_repeated_with_time_for_a_long_round_trip`. It shows only how long the dials last, since the kernel at hand could not delay packets.
`a_dial_has_time_for_any_round_trip_within_a_lease` is expected to fail.

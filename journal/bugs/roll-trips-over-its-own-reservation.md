# A roll that was interrupted while it reserved a wave could not go on

## How it showed

An independent test of upgrades killed rolls at random moments. If the reservation was logged and not yet answered, the next roll was refused, with or without `--restart`.

## Cause

The roll noted its reservation only after the answer, and must not take one that it has not noted for its own.

## Fix

The roll notes each request, with its idempotency key, before it sends it. The next roll sends it again, and so learns whether it took effect. A node refuses such a repeat if the reservation has been ended and made anew by somebody else.
Before, it approved that repeat, and its caller could then end the other's reservation.

Taking over whatever reservation the wave has, after a question, was simpler. But `--yes` would then answer for somebody else's too.

## Cost

One more write of the progress file for each request.

## Test

`a_roll_that_is_killed_while_it_reserves_a_wave_goes_on_unless_the_reservation_is_somebody_else_s`

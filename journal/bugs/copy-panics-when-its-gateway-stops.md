# A copy panicked if its gateway had stopped

## How it showed

An independent test of the operator's tools restarted a gateway while `disk export` waited for its snapshot. The command aborted.

## Cause

The check that a connection still has its disk reads a second block if the first fails. It did so after a hang-up too, when the first request was still unanswered.

## Fix

It reads the second block only if the gateway has answered the first with an error. That costs nothing.

## Test

*cluster* `an_export_whose_gateway_restarts_while_it_waits_for_its_snapshot_says_so` fails without the fix.

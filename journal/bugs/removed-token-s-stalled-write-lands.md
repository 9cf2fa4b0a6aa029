# A removed token's stalled write landed after the removal had returned

## How it showed

An independent test of the clients suspected it from reading, and a story showed it at the first try. A client closed its connection while a write was stalled, and its token was removed.
A read-only token was open on the same host. When the stall ended, the write landed. It was not run on real processes.

## Cause

A closed connection's requests go on while any key of its gateway uses the disk, so that the host's next VM need not wait for them. The reader was such a key. The gateway attached the disk again for it, and sent the write under the new generation.

## Fix

A closed connection is fenced when its token is gone. No other key can be taken from its client alone: a take-over, an eviction and a migration take the readers too.

## Cost

None.

## Test

*sim* `a_write_that_a_closed_connection_has_left_does_not_land_after_its_token_s_removal`.

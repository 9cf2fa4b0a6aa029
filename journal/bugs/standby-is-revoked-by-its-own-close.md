# A migration's standby was revoked when it closed after losing a connection

## How it showed

An independent test of migrations had a process at the destination lose a connection, reconnect, and close. It was then refused for good, although its migration was still open.

## Cause

Such a close makes a key lapse, and a lapsed key is revoked as soon as another client can write. The source always can. But a standby expects the source's writes.

## Fix

The gateway reports such a process as awaited while it is a standby, and as lapsed once it is promoted.

## Cost

Until that process ends, no other client can be the standby without `--cancel`. If its gateway restarts meanwhile, it also keeps the disk after its promotion, like any awaited process.

## Names

Nothing shows a name's end, so awaiting it would block every later try of the migration. It is reported as unreachable instead, which starts its hold, and it lapses as soon as another client opens the disk there.
So for that hold, a migration to a third host needs `--cancel`. So does the next standby if the gateway has restarted, as an independent test found. `a_named_standby_that_closes_after_losing_a_connection_can_come_back` fails without this.

## Test

*sim* `a_standby_that_closes_after_losing_a_connection_can_come_back_and_frees_the_disk_in_the_end`.

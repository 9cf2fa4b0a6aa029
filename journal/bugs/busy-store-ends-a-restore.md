# A busy store ended a restore

Outside testing of 0.4.0 found this. Five seconds of `SlowDown` ended a restore or an upload, and threw its work away.

**Cause.** The library's five retries lasted about a second.

**Fix.** An object of a stream is tried for three minutes. [The design](../the-store-is-not-a-local-disk.md) has the options and the cost.

**Test.** `a_bucket_that_is_busy_for_some_seconds_ends_no_restore`.

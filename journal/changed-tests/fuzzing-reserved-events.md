# The fuzzer draws no reserved event

Format 4 keeps three places in `Event` with variants that have no value, `Reserved1` to `Reserved3`. The fuzzer's generator drew them like any other variant, and then divided by zero when it chose among the variants of the empty enum inside. So the tests `consensus`, `membership` and `replica` of `paddock-fuzz::seeded` failed before the product saw the event.

The generator now leaves those variants out. No check, milestone or number of seeds has changed.

Two other cures would have reached less:

- An error for an empty enum discards the whole message or list that holds the event.
- Leaving out every name that begins with `Reserved` also drops `WriteKind::Reserved`, which is a real kind of write.

A count over the seeds of `membership` showed that the state accepts `WatermarksSeen`, `DepositWatermarks`, `WithdrawWatermarks` and `BlockFails` there.

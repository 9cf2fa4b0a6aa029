# The fuzzer draws no reserved event

Format 4 keeps three places in `Event` with variants that have no value, `Reserved1` to `Reserved3`. The fuzzer's generator drew them like any other variant, and then divided by zero when it chose among the variants of the empty enum inside. So the tests `consensus`, `membership` and `replica` of `paddock-fuzz::seeded` failed before the product saw the event.

The generator now leaves those variants out. No check or milestone is gone, and the number of seeds is the same.

Two other cures would have reached less:

- An error for an empty enum discards the whole message or list that holds the event.
- Leaving out every name that begins with `Reserved` also drops `WriteKind::Reserved`, which is a real kind of write.

A count over the seeds of `membership` showed that the state accepts `WatermarksSeen`, `DepositWatermarks`, `WithdrawWatermarks` and `BlockFails` there. It accepted none of 105 `GivenUpStoreReturns`, since no run had a store that was given up. So the target has a sixth start, after an accepted loss, and the milestone "a store that was given up returns".

## A failure beyond the test's seeds

Before the sixth start was added, 8,000 seeds of `consensus` and of `membership` passed. `replica` failed at seed 7879, which [is mended since](../bugs/read-awaits-a-refused-floor.md). There a request in a node's name offers damaged blocks for a snapshot's layer, with a generation that the disk has not reached. The guest's gateway then proposes a floor with that stamp, the state refuses it, and the gateway proposes it again, so the read is not answered within 30 s.

The offer is a trusted node's lie, but the target counts only forged answers as lies. To count every request in a node's name too would skip the checks of the data in most runs, so the target stays as strict as it was.

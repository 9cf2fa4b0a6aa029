# Tests that were changed after they failed: a late report, and a third drive

Neither failure was a loss or a wrong answer. No limit, seed, workload or fault has changed.

## The fuzz target `membership`

This is a second reading of [that change](fuzzed-late-watermarks.md). In seed 185 the two records differed in `suspect_since` alone, on a disk that was open to all gateways.
The test also passes with a narrower check, which allows the mark only on the disk that `LateWatermarks` names. That was not tried beyond its own seeds.

A barred host can also mark a disk that is closed to it, if it has a drive's signed watermark that the state can no longer judge. The manual did not say so, and [now does](../../docs/security.md).
To refuse its word would make a loss silent again, since a host that [was cut off](../signed-watermarks.md#what-remains) is the only witness of its last writes. A false mark changes no block.

## `a_write_after_a_growth_that_was_given_up_is_exported_also_from_a_store_that_lies_apart`

The test cut the power as soon as a write was acknowledged, and then waited for all three drives to be set aside. But two drives acknowledge a write.
In the failed run, on a busy machine, n1 was killed 3 ms after the disk was opened. It rejoined, and the other two were set aside.
Freezing one node before the write gave the same state, and the new test passes with and without that.

The test now waits until each drive is set aside or catching up, with at least two set aside. It exports from each drive alone, where it tried only one, and asserts that exactly the drives which hold the write are set aside.
The store that it moves apart is one of those. The assertions on the whole export are unchanged.

## Review

An independent review, whose verdict is model-labelled, compared the second test with its former version. It is as strict: it still demands two drives set aside, and now also checks each drive's export against the status.

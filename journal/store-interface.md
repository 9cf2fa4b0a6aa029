# The store's interface

**The problem.** The replica, the device driver and the simulated device all named the one store engine, and so did every
test of the store. A second engine could be tried only by swapping crates behind a feature, as we did for
[the log-structured rival](log-or-extents.md), and nothing said which of the first engine's properties a replica relies on.

## The options

- **A trait object.** It would leave the replica's types as they are. But `objects` and `slots` return iterators, which
  would have to be boxed, and every operation would pass through a virtual call.
- **A cargo feature that picks the engine.** It costs nothing at run time, but one build could not test or compare two engines.
- **A trait, with generic users.** `Replica<S>` and the driver's methods are compiled for the engine that they are given.
  The price is a type parameter on most of the replica's functions.

We chose the third. `core/store-api` has the trait `BlockStore`, its operations and results, the device operations, and the
simulated device. `core/replica`, `core/process` and `runtime/device` depend on it and on no engine. The daemon, the simulator
and the fuzzer choose the engine. `paddock inspect` still reads this engine's layout directly.

The trait includes the driver's side (`poll_io`, `complete`), so an engine does no I/O of its own. Any engine then runs in the
simulator, and on the device that tears writes, with no further work.

## The conformance suite

`core/store-conformance` has the tests that hold for any engine, with the seeds, workloads and limits that they had before.
An engine implements `Engine` in its tests, and calls `conformance_tests!`. A test needs a little more than the trait gives:
settings with tiny bounds, the offset of a block's data so that it can be corrupted, and a view of a stopped store.

Tests that name a page of the layout, or a figure that follows from it, stay in `core/store`. The suite's tests of space do
keep their figures: a reserve of one thirty-second, and that deleted data soon leaves the device. The first is part of the
design. The second will bind an engine that collects garbage lazily, and it should be argued about then and not loosened now.

## What was checked

The simulator printed the same totals for seeds 0 to 299 before and after the change.

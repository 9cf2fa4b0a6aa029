# A catch-up of scattered writes fell behind the guests

**Found by** outside testing, on drives that take 2 ms for a request.

**How it showed.** After a planned reboot, a node fetched scattered 4 KiB writes at 1 to 2 MiB a second, where the manual promised 24. Its backlog grew for as long as the guests wrote, and so `paddock wait` and the next wave waited. Levellings, repairs, moves and rebuilds were as slow.

**Cause.** The windows of the source and of the pacer took a store's ordinary variation for a queue, and stood at their narrowest. For the pacer that was one block.

**Fix.** [Resyncs on slow drives](../resyncs-on-slow-drives.md) has the design, the figures and the wrong guesses.

**Cost.** While a resync runs, a guest's median request may take half as long again. Below the minimum rate, a slow link may have 10 ms of queue, where it had half a millisecond.
The manual now says that the minimum holds only as far as the drives can give it.

**Tests.** The stories in `slow_drives.rs` time catch-ups on four kinds of drive. They were not run on the old code. Instead, three mutants narrow the window, remove it, and keep small tasks few.

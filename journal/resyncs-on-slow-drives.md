# Resyncs on slow drives

## The problem

A rebooted node fetched scattered 4 KiB writes at 1 to 2 MiB/s from drives of 2 ms, while its guests wrote 12. The drives were 95% idle.
The supposed cause was that each block took a reply of its own. But a large drive that misses four minutes of random writes lacks about one block in each object, and no reply could join those.
The real cause was that almost nothing was under way. Four bounds did that, and each hid the next.

| Bound | Why it was too tight |
| --- | --- |
| The source's window of background requests | It judged each answer against the fastest of its kind. A store answers some reads from memory, so the fastest is nothing, and every read of the device was late. |
| The pacer's window | The same, and it counted one block as a page. The minimum rate only bounded the rests. |
| 64 steps | A block in an object of its own takes three to five turns of the drives. At 10 ms in all, 64 steps give 25 MiB/s at best. |
| 8 slots | A slot that lacks nothing still waits for three commits. A drive with 15,000 slots needed 26 s. |

## The limit

Each scattered block costs one read at a source. The drives below do 35,000 of those a second, so three sources could give 400 MiB/s, and the fetching drive could write 500.
The nearer limit is that drive's thread. On the shared machine it took about 54 µs for a block, with the guests' writes that came meanwhile, which allows 72 MiB/s. With one block in each object it took about 110 µs.

## The design

- **[A store's window](../core/replica/src/background_window.rs) judges rounds of answers,** and ignores those from memory. It narrows if even the quickest eighth is slower than the usual median, or if the median has grown by half. Sources and the fetching drive both use it.
- **The pacer leaves a source's time to the source.** Each reply already said how long the drive had it. Only the rest of the round trip narrows the pacer's other window, or brings rests.
- **The minimum is in bytes of data.** Below it there are no rests, and the way may queue for 10 ms. It does not override a store's window, since 6,000 reads a second would flood a drive that does 500.
- **A task runs 64 steps,** but still only eight pages' worth. While tasks turn out small, their number doubles up to 120.

No message has changed. A source of 0.4.0 keeps its narrow window, so a catch-up from such sources gains less. That was not measured.

## Results

Four nodes in four zones, a gateway, the load and the drives' FUSE servers shared four cores, on a machine with a load average near 90. The builds had no link-time optimisation.
The drives did 50,000 requests and 500 MB a second. Guests wrote 3,072 scattered blocks a second to 1 GiB. A further guest read and wrote in turn, and the times are its own.
Each figure is **one run**. The rate is that up to nine tenths of the bytes, from the moment of the return. Most runs of the old build were cut off after 10 to 20 s.

| Drives | Resync | MiB/s before | After | p99 and longest, ms: calm | Before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 2 ms | return after 15 s | 1.9 | 39 | 9; 13 | 12; 21 | 10; 17 |
| 2 ms | the same, over 512 GiB, so one block in each object | 0.8 | 23 | 10; 13 | 12; 18 | 13; 25 |
| 2 ms | the same bytes in writes of 128 KiB | 21 | 52 | 9; 12 | 10; 18 | 9; 10 |
| 2 ms | after a loss of power | 1.5 | 39 | 10; 14 | 12; 20 | 10; 35 |
| 2 ms | after a pause of 4 s | 1.2 | 30 | 10; 11 | 11; 17 | 13; 14 |
| 2 ms | a drain, into three drives together | 2.4 | 42 | 9; 12 | 11; 17 | 12; 18 |
| 2 ms | a lost node, likewise | 2.3 | 44 | 9; 12 | 14; 65 | 15; 46 |
| 2 ms | 300 disks, 500 writes a second: seconds until healthy | 26 | 1.5 | 9; 10 | 10; 23 | 18; 20 |
| 0.1 ms | return after 15 s | 5.3 | 44 | 5; 16 | 8; 12 | 7; 10 |
| 10 ms, 10,000 requests | return after 10 s, at half the load | 0.6 | 16 | 19; 21 | 23; 46 | 21; 24 |
| 2 ms, 500 requests | return, with 650 mixed operations a second | 0.4 | 1.9 | 15; 15 | 22; 39 | 30; 32 |
| 2 ms, 500 requests | the same with 800 | not run | 1.8 | 18; 18 | | 52; 57 |

The rows for 300 disks, 10 ms and 650 operations are of a build just before the first commit. The run at 10 ms copied only 54 MiB, so the widening of the windows counts for much.
`paddock-bench catch-up --drive-latency 2ms --away 8s` rebuilt a wiped drive at 24 MiB/s instead of 0.6, and levelled at 28. The longest stalls were 32 and 21 ms, against 52 and 40.

**The absence of four minutes is not shown.** Two runs, over 8 GiB and 1 GiB, began at 20 to 60 and at 60 to 90 MiB/s. Both then fetched a little every two seconds, and had not caught up when they were ended, after 120 and 45 s.
That is how a full drive tries again, and the stores shared a file system of 8 GiB. In a shorter run, their files took 1,268 MiB for 128 MiB of overwritten data. So they had most likely filled it, but nobody looked at the time.

## Each change by itself

| Added | Scattered, MiB/s | One block in each object |
| --- | --- | --- |
| nothing | 1.9 | 0.8 |
| windows of rounds, blocks for pages, 64 steps | 23 | 8 |
| larger bursts allowed; equal neighbours get one verdict | 37 | 18 |
| objects compared by spans, and the store skips unwritten groups | 39 | 17 |
| a slot's parts are listed, and not split again | not run | 23 |

The fourth step took a quarter off the profile, and showed no gain by itself, since the summaries then filled the thread.

## What failed

These were tried in the working tree, and not committed.

| Try | What happened |
| --- | --- |
| Narrow once the quickest third is slower than usual. | The catch-up stayed at exactly its minimum. A drive's thread submits in bursts, and the last of 15 reads waits 0.4 ms in an idle drive. Only the first of a burst tells a standing queue from that. |
| Tolerate a sixteenth, or a thirty-second, of the usual time besides the slack. | Beside a flood, guests kept 70 to 74% of a drive instead of 75. This window and that of bulk requests each took the other's queue for the drive's speed. |
| Lower the usual time only by an eighth in each round. | In the unit test's model, a window kept a queue of 10 ms after the drive had become fast. A large drop is now taken at once, and probed again. |
| Always allow 32 blocks on the way. | On links of 2 MB/s that is 64 ms, and the story of five busy nodes failed. The way's window goes down to one query again. |
| Blame the rests for the 24 MiB/s. | Without them the rate was the same. The way's slack of 0.5 ms was the bound, so it now grows with the drive's own time. |

A query that names scattered blocks was not built. It would save messages and steps where an object lacks many blocks, but needs a format and a new read in the store.
It would also hand a source 32 reads at once, which is 64 ms for a drive that does 500.

## What stands in the way

- **Half of what fast drives have to spare is missed.** The benchmark counts 185 MiB/s as spare, and the resyncs used 13 to 15% of that. The four cores were three quarters busy, and the fetching thread 70%. In the simulator, where computing takes no time, the stories get over half of two sources' reads on drives of 200 and 1,000 operations, but a quarter at 20,000.
- **The profile is flat.** A fifth of it is the scheduler, which looks at all of a task's steps whenever one has news. The query above is the next thing to try.
- **One block in each of many full objects was not measured,** for lack of space. Both sides then hash 1,024 versions for each block.
- **Guests of a nearly saturated drive feel a resync more than before.** Their p99 was two to three times the calm one.
- **A page of 32 blocks is still one request,** although its blocks may lie apart on the device.
- One run with debugging output and twice the load stalled a request for 197 ms. Two repeats without that output showed 31 and 40 ms. The cause was not found.

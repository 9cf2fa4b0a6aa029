# Two stories passed by their timing

Heartbeats that [come sooner](../heartbeats-on-demand.md) moved everything else in the simulator by a few milliseconds, and two stories failed. Both faults were there before, and both are still open.

**A light guest beside four streams.** `streams_of_different_workers_share_a_link_and_a_light_guest_waits_briefly` allowed 400 ms at 50 Mbit/s. It had measured 393, and now measured 421.
We began the streams 0, 7, 14 and up to 105 ms later, and took the longest wait of each run.

| | Least | Median | Most | Runs over 400 ms, of 16 |
| --- | --- | --- | --- | --- |
| before | 186 | 431 | 775 | 9 |
| after | 218 | 519 | 701 | 12 |

So the limit never held. That story now allows a second at this speed, and a new one expects 400 ms to fail.

**A reconciliation beside a full drive.** In `a_forged_block_reads_one_way_although_a_replica_is_too_full_to_catch_up`, the slot was levelled before the wiped drive came back, because the drive's arrival happened to come later.
Now both fell into one entry. The drive's first fill was then called off, and left an old copy. The story cuts all resyncs, so the drive could never compare that copy, and the reconciliation waited for its answer.
The story now waits for the levelling, as it had done by chance. A new one leaves such a copy by a restart, and expects the wait.

# Two stories passed by their timing

Heartbeats that [come sooner](../heartbeats-on-demand.md) moved everything else in the simulator by a few milliseconds, and two stories failed. Both faults were there before, and both are still open.

**A light guest beside four streams.** `streams_of_different_workers_share_a_link_and_a_light_guest_waits_briefly` allowed 400 ms at 50 Mbit/s. It had measured 393, and now measured 421.
We began the streams 0, 7, 14 and up to 105 ms later, and took the longest wait of each run.

| | Least | Median | Most | Runs over 400 ms, of 16 |
| --- | --- | --- | --- | --- |
| before | 186 | 431 | 775 | 9 |
| after | 218 | 519 | 701 | 12 |

So the limit holds only at some moments, and a new story, which tries all sixteen, expects it to fail.
The first story was given a second for a while, which was wrong: a failing story keeps its limit. It has its 400 ms again. It passes with 308 since later changes have moved its timing once more, and that is no cure.
Each worker has a [window](../link-window.md) of its own, and takes the others' queues for foreign. One window for a gateway's link should end that, and was not tried.

**A reconciliation beside a full drive.** In `a_forged_block_reads_one_way_although_a_replica_is_too_full_to_catch_up`, the slot was levelled before the wiped drive came back, because the drive's arrival happened to come later.
Now both fell into one entry. The drive's first fill was then called off, and left an old copy. The story cuts all resyncs, so the drive could never compare that copy, and the reconciliation waited for its answer.
A new story leaves such a copy by a restart, and expects the wait. The first was made to wait for the levelling for a while. It is back in its first form, in which it passes again.

## Review

An independent review, whose verdicts are model-labelled, compared both stories with their former versions.

The reconciliation is back in its first form, and the other order has a story of its own.

The light guest's story was **weaker** while it allowed a second, since the expected failure bounds nothing: it passes at any wait over 400 ms. The story is back at 400 ms, and so as strict as before.
It still passes by its timing, and the next change of timing may fail it. The median also rose from 431 to 519 ms, and sixteen runs cannot tell that from chance.

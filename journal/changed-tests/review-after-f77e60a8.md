# Review of the tests that changed after `f77e60a8`

A review that had no part in the changes compared each new entry of this folder with its diff, except [excerpts.md](excerpts.md) and [shared-syncs.md](shared-syncs.md). The verdicts come from reading, and are model-labelled.

| Change | Verdict |
| --- | --- |
| [Four tests of corruption wait for the seal](page-store.md#with-the-delayed-seal) | **Weaker, as its entry says.** The old tests were right, and the store changed. Their unchanged form runs only with `seal_after = 0`, which no node uses. See below. |
| Reservations last 9 s | As strict. The test still ends them at their exact time. |
| [Stamps that differ in their highest bytes](page-store.md#with-the-map-in-columns) | As strict. The test still demands that the store becomes full. |
| The fuzz targets `log` and `store` | As strict. They follow the format, and keep their milestones. |
| [A write that missed the snapshot's layer](overwritten-snapshot.md) | The test was wrong, and is stricter now: it asserts its scene. |
| [A blackout that raced with a levelling](blackout-beside-a-stopped-replica.md) | As strict. Only the staging is repeated, before the command is given, and five misses fail the test. |
| [The story of a busy disk's window](who-goes-first.md) | Stricter about hosts and idle disks. The quiet disk needs 20 requests where one was enough, as the documents now say. |
| The tests of a stall and of an hour of slowness | Somewhat weaker. The disk must go unthrottled for 4 s of its usual work after a stall of 3 s, where it was 5 s. No test takes a long hiccup through the whole scheduler any more. |
| A disk is not throttled for its own sake; a quiet disk whose requests pile up stays protected | Weaker by design. Nothing asserts either now. |
| The pacer's two tests | `rests_follow_the_share_of_slow_answers_*` had been deleted although the pacer still rests. It is now restored unchanged. The window's successor adds paths that change, but lets a path of 200 pages have 268, where it was 206. |
| The first draft of the upgrade's tests, which no entry names | "Correct two bounds in the upgrade's tests" raised a bound on fetched bytes from 8 to 100 KiB, since the counter includes digests. That is still far below the 44 MiB stored. |
| [The month's reservation](month-s-reservation.md) | The faults and checks are the same. But `wait` still hangs in the old order, which is now only documented. That event's "back to three copies" no longer includes the moves, so compare earlier figures with "until balanced". It no longer prints "longest stall until then". |

## The delayed seal

For up to 20 ms after a store's last write, a crash and one bad page can now drop that acknowledged commit, with no loss listed. Only the lower watermark shows it.
A busy store always had that case, `a_crash_and_a_corrupt_page_together_lose_no_stamp_silently` covers it, and [promise 7](../../docs/promises.md#7-a-bad-drive-tells-no-lies) names it. So no promise has changed, and a stale read still takes a second bad drive.

## A commit that undid two others

"Keep guests' writes from making a first pass break its pace" also reverted the two commits before it, and did not say so. One was [a fix](../bugs/dead-gateway-s-disk-is-not-called-unclean.md), whose stricter test went with it, so nothing failed.
Both are restored. A search for files that went back to an earlier content found no other such case.

# After a stall, a guest's backlog grows for as long as a neighbour is in use

## How it showed

A guest kept up at 40% of its peak, until two replicas hung for 3 s. It then got half of what it asked for, and was 20 s behind after 34 s.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

The backlog spent the disk's credit, so it counted as busy, and was throttled below its own rate for a quiet neighbour. Only keeping up earns credit back.

## Fix

A disk remembers its rate from when it kept up. While it has a backlog and has done less than that rate and a quarter, it is not busy.

## Cost

A disk that turns greedy is throttled only down to a quarter above its earlier rate.

## Test

`a_disk_is_not_busy_until_it_has_worked_off_the_backlog_of_a_stall`

## Attack

Only read. Arrears had [no bound](arrears-have-no-bound.md).

## It came back

[A later design](../who-goes-first.md) learned a disk's usual rate only while little was outstanding. One request of 1 MiB is more than that, so such a disk had no usual rate, and no credit.
The unit test used small requests, and the scene above had not been run again, since it needs block devices.

A disk with large requests now also learns its rate in each 100 ms in which it has nothing outstanding for a quarter of the time. While it rests that much it still gives way, as before.
Two simpler rules lost on paper:

- Learn from each request that finds nothing ahead of it. A greedy stream with one request at a time would then never give way.
- Judge each gap by itself. A greedy disk's chance gaps would then teach it a rate, and each higher rate a higher one.

These are single runs on 8 cores, with three nodes. The guest writes 1 MiB at a time, at 40% of its peak.

| How far it is behind, 34 s after a stall of 3 s | Before | After |
| --- | --- | --- |
| on loop devices | 1.9 s, and growing | 0.0 s |
| on drives that take 20 ms | 29 s, and growing | 0.2 s |

Greedy disks with such requests are throttled as before: 99% of the requests or more, for one or twelve disks that write and for one that reads 16 at a time. For a reader with one request at a time it fell to 82%.
`paddock-bench neighbours` showed no difference beyond its noise, which was large. In two runs each, the quiet disk's p99 beside large writes was 1.1 to 2.6 ms before and 1.4 to 1.5 after on the same host,
and 7.6 to 9.4 ms before and 5.5 to 17 after on other hosts. The cost is that a disk which turns greedy after steady large requests keeps twice its earlier rate, as one with small requests does.

Test: `a_disk_with_large_requests_gives_way_except_while_it_works_off_a_stall`.

## What remains

An independent test saw the backlog grow once in three runs, on a busy machine. At f308db97 three such runs passed. A machine that slows down after the peak was measured raises the guest's share of it, so we raised that share, on four shared cores.

| Share of the peak | The guest asks for | It gets after the stall | Throttled |
| --- | --- | --- | --- |
| 60% | 210 MiB/s | 194 to 229 | hardly |
| 60% | 149 MiB/s | 29 to 89 | throughout |
| 70% | 141 MiB/s | 31 to 44 | throughout |

In the first run the machine was just too slow. In the others the guest fell behind as soon as its neighbour began, before any stall. That fits a disk that never rests for a quarter of the time, and so has no usual rate.

No cure was built. A lower bound on the rests would let a greedy stream with one request at a time keep its rate, and its neighbours would lose their protection.
`a_steady_stream_that_seldom_rests_is_not_slowed_below_its_usual_rate` is expected to fail.

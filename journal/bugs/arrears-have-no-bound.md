# A disk that had been slow for long was not throttled for just as long

## How it showed

By reading, and then in a unit test. A disk had a backlog for an hour at a quarter of its usual rate. It then ran at its peak without counting as busy, so quiet neighbours were not protected.
Found by an attack on [another fix](backlog-never-drains.md).

## Cause

[Arrears](backlog-never-drains.md) had no bound.

## Fix

They are at most ten seconds of the disk's usual work. A disk is still never throttled below five quarters of that rate, which is what lets any backlog drain.
That floor stays on purpose: a disk that has turned greedy looks just like one that is working off a long stall.

## Cost

Beside a quiet neighbour, the backlog of a stall of over eight seconds drains more slowly.

## Test

`a_disk_that_was_slow_for_an_hour_is_soon_busy_and_is_still_not_held_below_its_usual_rate`

## Attack

By reading only, with no finding.

# Queries that were lost for long slow down every move afterwards

## How it showed

Seed 200018955 did not converge. The pages of a resync had been dropped for 20 s, several times. After the faults, each batch of moves waited for 43 s, although every answer took under a millisecond.
Found by [a fresh seed](../fresh-seeds.md).

## Cause

A repeated query kept the time and the epoch of its first request. So a prompt answer to the last repeat counted as a long round trip that an epoch had overtaken, and the leader [believes a resync](epochs-starve-a-slow-resync.md) without limit.

## Fix

The windows go by the last repeat, unless the answer's epoch shows that it is to an earlier request. A source with a long queue therefore still counts as slow.

## Cost

None

## Test

`pages_that_were_lost_for_long_do_not_slow_down_the_moves_after_them`

## Attack

By reading only. If a slow source answers the first request, and an epoch has begun since the last repeat, the round trip is taken for shorter than it was. The gaps that this figure earns make such an epoch rarer, and the whole time counts then.

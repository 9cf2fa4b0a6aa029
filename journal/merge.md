**Superseded in part by [the fill](fill.md) and [marks](marks.md).** Replicas still compare digests, but a drive that has lost its seat returns by a fill, and damage no longer destroys older data.

# The merge: copying only what was missed

**Problem.** After a four-minute reboot a node of the target cluster has missed about 90,000 blocks of 4 KiB, scattered over
2.5 million objects. Copying each touched object would be up to 1,000 times that, and the next wave has to wait for it.

## How to find the difference

- *A log of missed writes, kept by the others.* Cheap while it fits, but it is state about an absent node that must itself
  survive crashes, and when it overflows a second mechanism takes over. A second mechanism that is rarely run is where bugs live.
- *Dirty bitmaps in the gateway.* Lost with the gateway, so they cannot be what correctness rests on. They survive as *hints*.
- *Comparing digests (chosen).* No state about anybody else, and the same code serves catch-up, repair, rebuilds and moves.
  A digest is a sum of hashes of (place, stamp), so a write updates it without reading any other block, and the digest of any
  range of objects comes from memory.

The levels are the slot, groups of objects (as many levels as it takes to get to 48), the object, 32 runs of 32 blocks, and
stamps. The design also had a level above, one digest for all slots shared with a peer. It was left out: the answer "same"
for a slot is about ten bytes.

Measured ([all runs](earlier-runs-of-the-wave.md)): 0.99 to 1.07 bytes received for each byte missed, digests included; 1.06 where
one block was missed in each of 768 full objects; 2 to 4 KiB for an idle node's reboot.

## Live writes

Under load digests never agree, so a pass does not wait for them to. What matters is not to fetch a block that is already on
its way from the gateway. The receiver therefore reads its own stamps *after* the source's have arrived: by then a write that
the source had is nearly always in the receiver's queue too, and the store makes the read wait for it.

## Two sources, one after the other

One source is enough after a plain reboot, since a write that this node missed is on both others. Both are asked all the same,
because that covers a disk that was rolled back too little to notice. They are asked in turn, so the second pass costs only
digests. When the first has been silent for 50 ms the second starts beside it, and whichever finishes first counts. Giving up
on a late source and discarding its answer was rejected: on a slow disk no answer would ever be in time.

## What was wrong

- **The patrol gave up on a late peer**, like the second source of a catch-up. On a slow network every peer is late, so the
  patrol never finished a slot, and a write whose hint was lost stayed on two holders. The simulator found it.
- **A damaged stamp was merged like any other.** If it belonged to a write that was never acknowledged, it spread over the good
  copies of the write before it. It is now copied only when two holders have it, or may have had it.
- **A fixed pace for moves** made guests' p99.9 some 30 times worse when a node was lost. See
  [the slowest requests](slowest-requests.md).

## What a million seeds found

- **A read of a full cluster buried good data under a damaged copy** (5 seeds). With no room to write a lone winner back, a read
  may bury it under the version below. It did so even when that one was damaged, and even when it was the rotten second copy
  of the very same write. Nothing was overwritten, but the guest got an error while a good copy was in hand. A winner is now
  never buried under damage.
- **The patrol starved rebuilds and itself.** Goals wait in order of slot, and the patrol shared a queue with catch-up and
  rebuilds. When a visit took longer than the step between visits, its low slots came round again before anybody's high slots
  had a turn: one node rebuilt a slot every 3.5 s. The patrol now has a queue behind theirs, and a visit waits until the last
  one has left it.
- **The patrol skipped a slot that was busy**, and the last slot of one visit could be busy at the next visit on every round. So
  two holders never met, and a missed write stayed missed. A busy slot now remembers who is waiting.
- Not faults of the merge: two copies lost at once, which the simulated operator did not accept, or accepted only once; a holder
  stopped by the checker while a second was saying goodbye; moves, one at a time, still going when patience ran out.
- Six folds retried for ever on a block that had been written to two holders, both of which lost it before the third had it.
  That is two losses at once. The checker did not excuse them, as it looks only at the guests' disks to see if rot is mended.
- **Open:** with one seat and a log of four entries, old proposals were ordered again and again, 200 a second, and the seat's
  own catch-up never ended (seed 1000006441 at commit 87cbbdf). The cause has not been found.

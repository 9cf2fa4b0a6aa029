# A rebuild replaced a write that it had acknowledged by the stamp of a corrupt orphan

## How it showed

Two replicas got new drives, and the loss was accepted. While their rebuilds were held up, both acknowledged a write. A later write to the block reached only the third replica, its gateway died, and it rotted there.
When the rebuilds had ended, the block read as `EIO`, and the acknowledged data was gone from both. No read was wrong. This breaks V8 and V15.
Found on real processes, at b06b7fdd and ff773d91, by the trial that attacked [another fix](stamps-replace-an-acknowledged-write.md#attack).

## Cause

A rebuild copies a damaged stamp that one source shows, because its own lost drive may have had that write too. It did so even for a write that was made after the drive was lost.

## Fix

A rebuild notes the latest generation when it begins. Where its own version of a block is of a later one, it leaves a source's damaged stamp alone.

That gives no stale read. A rebuild's task begins after the node's rejoin, and ends at the next, so the node has lost no write of a later generation. Every stamp above its own version is of such a generation.
So it never had that write, and has only missed it, as any trusted replica can. If the write was acknowledged, both other replicas stored it, and each shows its stamp or must itself be verified or rebuilt.
A rebuild that begins with unreadable stamps may yet give blocks up without a rejoin, so it copies every stamp as before.

A guest stays in its generation while a single drive is replaced. So a rebuild also notes each block that the disk's gateway has written to it, in a request of the epoch in which the rebuild began or a later one.
A gateway sends a write only while it has locked the blocks. So it gave any higher stamp out afterwards, and the lost drive never had that either. Only writes that the store has completed count, and no transfer's.

[An earlier attempt](stamps-replace-an-acknowledged-write.md#what-was-tried) looked at the generation of the source's stamp, which may hide a write from before the loss. The local version is above all of those.

## Cost

If such a block is damaged on both other replicas, the stamp comes with a later repair, and not with the rebuild. A rebuild keeps 128 bytes in memory for each object that is written meanwhile. No format or protocol changes.

## Test

`a_write_that_rebuilding_replicas_acknowledged_outlasts_a_corrupt_orphan`, `a_rebuild_keeps_a_write_of_a_new_generation_beside_a_corrupt_orphan`, `a_rebuild_keeps_a_write_of_an_older_generation_beside_a_corrupt_orphan`,
and the mutants `rebuild_copies_later_damage` and `rebuild_forgets_its_writes`.
These show stamps that must still be copied: `a_corrupt_orphan_that_replaced_the_last_copy_of_a_write_reads_as_an_error_after_rebuilds`, `a_write_during_a_rebuild_does_not_let_another_block_go_back_from_a_corrupt_write` and `a_corrupt_write_that_a_rebuilding_replica_acknowledged_and_lost_reads_as_an_error`.
With the first part of the fix, the trial's case on real processes reads the acknowledged write in all 30 places. The 2,000 seeds from 913,000,000 on had no failure.
With the second part, nor had 4,800 between 610,000,000 and 610,008,000: a third each of `second-losses`, of `late-rollbacks` and without an aim. Of those, 783 were checked only in part.

## What remains

The stamp is still copied over a block that was not written during the rebuild. `a_rebuild_keeps_a_write_from_before_it_beside_a_corrupt_orphan` is expected to fail. No rule is right in both of these runs:

1. Only A stores a write, and its gateway dies. That sector of A goes bad, and B gets a new drive.
2. The same, but B's old drive had stored the write too, and it was acknowledged.

Only the gateway and the old drive knew the difference. The older data is right in the first run, and stale in the second. The test stages both, and every replica ends with the same version in each.

By reading, the stamp is also copied if the node has rejoined since the block was written, because a rejoin may hide a loss. And that proof does not cover an orphan that is made during the rebuild, over a block from before it.
Its stamp may be all that shows an acknowledged write beneath it, which is why [the earlier attempt](stamps-replace-an-acknowledged-write.md#what-was-tried) gave wrong data.

## Attack

On real processes, the trial's case now read the acknowledged write in all 30 places, where the earlier program gave `EIO` in 11. A trial then let two replicas acknowledge a newer write during a rebuild, and let it rot on both, or on one while the other's drive was wiped or put back, so that the third had only the older data. In eight runs, with further kills, restarts, wipes and forced removals, every read gave `EIO` or waited, and none gave the older data; stamps that become unreadable during a rebuild were not tried. That was before a rebuild noted single blocks.

Another trial attacked that on twelve real nodes. The case gave `EIO` in all 96 blocks before, and the right data in all of them after. In 167 held rebuilds with rot, resent writes, old drives and kills, none of 197,764 reads was stale, whereas a build that was broken on purpose gave stale reads in 7 of 17 rounds.

## Later

[Marks](../marks.md) keep the older data. The block still fails until `paddock disk recover`.

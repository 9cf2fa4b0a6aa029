# A rebuild that did not fit replaced an acknowledged write by a stamp without data

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

After an accepted loss, n2 and n3 were being rebuilt on full drives, and both acknowledged a write. A later write to the block failed with `ENOSPC`, and reached only n5.
When the rebuilds had ended, only n5 had any data of the block. Had its drive died, the block would have read as `EIO`.
Found by [a fresh seed](../fresh-seeds.md), 480036608, at dcecb09d and b65583a3.

## Cause

A rebuild that does not fit [stores the stamps alone](reads-hang-beside-a-wiped-node-in-a-full-cluster.md), as those of damaged blocks. It did so for every newer stamp, also where the store had good data
under an older one. The store keeps the higher version, so it dropped that data.

## Fix

Such a rebuild fetches and stores the newer data of each block that has good data here. An overwrite takes no space.

## Cost

The rebuild fetches those blocks, and reads that wait for it wait that much longer. It no longer frees the space of their older data. No format or protocol changes.

## Test

`a_write_outlasts_rebuilds_that_do_not_fit_and_the_loss_of_one_drive`, and the mutant `stamps_replace_good_data`. With the fix the seed takes the same course up to the rebuilds, and passes.

## What remains

A block that has no data in the later write's layer still gets the stamp alone, because the data would need space. If the only drive with that data then dies, the block reads as `EIO` until it is overwritten.
`an_unwritten_block_stays_readable_after_rebuilds_that_do_not_fit_and_the_loss_of_one_drive` is expected to fail.

By reading, the same holds for a block that is discarded, or that only a snapshot holds. We tried to stage both after the accepted loss, but neither a discard nor a snapshot ended while both replicas were being rebuilt.

## What was tried

**Leave out the stamps of generations that began after the rebuild did,** since the node cannot have lost such a write. We built that, and the story above passed.
But the later write may have replaced an acknowledged one on the third replica, and its stamp is then all that shows this. With the block written once before the loss, the same story broke promises 1 and 4: both rebuilt replicas had zeroes.

**Have the trusted replica refuse writes while both others are rebuilt after an accepted loss.** We built that too. The later write then never reaches it, so the stories of this bug cannot be staged as they are. The other stories passed, and we ran no fresh seeds.
We did not keep it. By reading, a write then waits whenever one of the two is absent, although a quorum could store it. And it does nothing for a write from before the loss:

**For such a write no cure can exist while its data does not fit.** Take an unwritten block, and two histories. In one, a write reaches only the third replica. In the other, it is acknowledged. Then the gateway dies, the first two drives are wiped, the loss is accepted, the stamps are stored, and the third drive is replaced.
Only the gateway and the wiped drives knew the difference. The first history needs zeroes, and in the second zeroes would silently undo a write that had outlasted the accepted loss. We staged both: every replica ends with the same damaged stamp, and the block reads as `EIO`.

That proof does not cover a write that is made during the rebuilds, as in the story. For that, a store might note whether a write has replaced anything. This changes its format, and we did not build it.

## Attack

On real processes, with two small new drives and an accepted loss, the acknowledged blocks stayed readable after the third drive was wiped, also when the guest had filled the small ones; the earlier program left stamps without data there. If the unanswered write has also rotted on its only drive, the rebuilds still replace the acknowledged data by its stamp, and the block reads as `EIO`. That happened before the fix too, and also with drives that have room. It has [its own file and fix](rebuild-copies-a-corrupt-orphan.md).

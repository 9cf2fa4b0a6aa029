# Drives that were given up, and disks that may have lost data

## The problem

`accept-loss` lets a slot go on without drives that are out. One that came back later rejoined like any other, was made equal to the rest, and so erased the only copy of an acknowledged write.
`a_holder_that_was_given_up_keeps_the_last_data_of_a_block_when_it_returns` showed that. And once the command had ended, nothing said any more which disks it had changed: status was healthy, and a block that had gone back read like any other.

## Options for the drive

| Option | Why not |
| --- | --- |
| Merge its copies when it returns | Guests have gone on, and a file system that was checked without a block is corrupted by its return. |
| Let it rejoin, and keep the lost slots' blocks apart in its store | It is usually the home drive of those very slots, so each store would need two copies of one object, and every walk, scrub and count of space a second case. |
| **Keep the whole drive out until an operator releases it** | Chosen. Drives that have acted on lost changes are already set aside like this, and `inspect --export-lost` already reads them. |

Only the last was built. Its cost is that the drive's other slots also do without it until the release. Most were already being rebuilt, since the drive was out. But a damaged block whose last good copy is there gives `EIO` until then.

The record names the store and not the drive, so a replacement joins freely, and a replaced drive that is put back too late is kept too. It covers vacant seats, whose drives may have the only full copy, and slots whose remaining copies have damaged blocks.
It does not cover `--whole-copies`, or any slot in which nothing is known to be lost. That runs without an operator if the policy says so, and each returning drive would then need one.

The release is a command of its own. `accept-loss --yes` is repeated by scripts until all slots run, and must not erase a copy on its way.

## The mark

The mark is a field of the disk, so it follows a rename and the trash, and needs no cleaning up. A clone inherits it. It is a warning, and does not hold up `wait` or the guests, who have already been cut off once.
An acknowledgement that was given before a further loss is refused.

## What remains

- **The loss itself.** A write is acknowledged at two copies, so that one slow or absent drive delays nobody. If both are destroyed, no design has the data. Waiting for three would only move the bound.
- **No error for the block.** The remaining drive cannot know which writes it has missed, since only the two lost drives saw them. So the error would have to be for every block of the slot, which is the stall that the operator has just ended.
- **The returning copy is not put back.** `a_holder_that_was_given_up_brings_the_last_data_of_a_block_back` and `a_holder_that_was_given_up_changes_no_block_when_it_returns` are the same run, and ask for opposite answers. A block must not change under a guest that has read it.
- **An unanswered write can show.** The last drive holds the same bytes whether the two lost ones had the write, and it was acknowledged, or lacked it, and reads went without. Whichever it answers is wrong in one of the two runs.

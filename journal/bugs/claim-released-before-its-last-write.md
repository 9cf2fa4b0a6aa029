# A host released its claim while its guest's last write could still land

## How it showed

By reading, and then in the simulator. A guest opened a disk on a node that had it attached in the background, and later closed it with a write unanswered.
A migration's destination read the block's old data, and then that write's.
Found by an attack on [another fix](waiting-write-was-overtaken.md).

## Cause

A background attachment may outlast its clients, so the claim was released without waiting for the disk to be quiesced. A destination does not wait for a source that has no claim.

## Fix

Such a claim is released only once no write of a guest is running.

## Cost

The disk's next host waits for that write, as it does after any other attachment.

## Test

The story `a_destination_waits_for_the_last_write_of_a_guest_that_joined_a_background_attachment`, with a mutant.

## Attack

By reading, each place where a closed guest's write can be was followed to the release: the scheduler, the deferred pieces, a lock's queue, a write that waits for a new generation, and a background attachment that is sealing or has been replaced.
Each holds the claim back, or can no longer land.

The fix waits only for writes, but a read writes too when it repairs, and so does the node's own check. Staged beside an ordinary attachment, such a repair
[changed a block that the destination had read](repair-undoes-what-a-destination-has-read.md). That is fixed, for any attachment.

# A coalesce gives up a block that no drive can read at that moment

## How it showed

By reading, and then in the simulator. All three drives fail to read a block while a snapshot below it is removed. When they can read it again, the block stays lost.

## Cause

A coalesce copies a block with no good copy as a damaged stamp, so that it ends, and the source layer is then deleted with the bytes that its stores had kept. By reading, a flattening,
a reconciliation and a move can leave those bytes behind in the same way.

## What was tried

A store [keeps a damaged block's bytes](failed-read-destroys-good-blocks.md), and the coalesce's own read tries them on every replica. So the loss needs every copy to fail during that read. Bytes that cannot be read cannot be
copied, so the fix that is left is to wait. Replicas would have to tell an unreadable block from a corrupt one on the wire, and an operator would need a way to end the wait. It has not been built.

## Cost

None.

## Test

`a_block_that_no_drive_could_read_during_a_coalesce_comes_back_too`, which is expected to fail.

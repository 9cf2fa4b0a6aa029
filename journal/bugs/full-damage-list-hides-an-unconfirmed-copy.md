# Beside 64 lost blocks, the operator cannot accept a last copy that nobody can confirm

## How it showed

By reading, and then in a story. Only a left-out replica had a block of a snapshot, and [no checksum was left to confirm it](unconfirmed-last-copy-is-destroyed.md). The 64 blocks before it were damaged on every replica.
Its read waited, and `accept-loss` had nothing to accept. With 63 such blocks it covered the disk. The good copy is kept, and no answer is wrong.

## Cause

The gateway's inspection finds the case from the replicas' answers, and waits. The state finds it from the nodes' lists of damaged blocks, which hold 64 each. Blocks that are lost for good keep their places there.

## What was tried

Nothing was built: it was found minutes before the code was frozen. The inspection could report the layer that it waits for in an event, so that the state need not infer it.

## Cost

None, since nothing has changed.

## Test

The expected failure `the_operator_can_accept_a_copy_that_nobody_can_confirm_however_many_other_blocks_are_lost`.

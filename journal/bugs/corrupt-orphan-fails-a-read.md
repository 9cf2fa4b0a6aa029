# A corrupt orphan write gave `EIO`, although two replicas had the acknowledged one

## How it showed

An unverified replica had no space to catch up. The only copy of an unacknowledged write was corrupt, on a replica that was not its verifier.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

While such a replica answered a read, no orphan was undone, because it might be the last copy of a write that the unverified drive had lost.

## Fix

Only a verifier can have such a copy, so an orphan on any other replica is undone. On a verifier the two cases leave the same bytes, and the read still fails, as promise 7 says.

## What remains

The trial that checked the promises met that case on real processes, which breaks V8 and V15. These two runs leave the same bytes on every drive, and the same log:

1. Only A stores a write, and its gateway dies. That sector of A goes bad, and B loses power.
2. A and B store the write, it is acknowledged, and its gateway dies. That sector of A goes bad, and B loses power and the write with it.

The older version is right in the first, and stale in the second. So no read may return it, and no fix can give the guest its data by itself.

## What was tried

We built a way to offer the older version to the operator, in about 30 lines, and did not keep it:

- An unverified copy did not take a damaged stamp that one source alone showed, unless the write was known to be acknowledged. It kept its older version, and its catch-up of that slot did not end. It answered reads of the object as not resynced.
- `accept-loss` covered a slot whose verifier alone listed such a block, and gave that verifier up.

That reached its aim. In the story the read failed, and after `accept-loss` it returned the acknowledged version.

But the state knows only whole slots as verified, so one bad sector kept the whole copy unverified until an operator came. After five minutes the node was still `CatchingUp`, and the disk unclean.
When the verifier then stopped cleanly, a read of another block, which had just been written, got no answer in the minute that we waited. Without the change the node was `Up`, and that read was answered.
Two of the other stories waited in vain too: `an_unacknowledged_write_that_is_corrupted_beside_an_unverified_drive_fails_its_block` and `replicas_agree_that_a_block_is_lost_while_its_generation_lasts_and_nobody_reads_it`. We ran no seeds with it.

So it traded an error on one block for stalls of sound ones at the next reboot. To verify the slot and still keep the older version, a replica would have to keep that beside the damaged stamp.
A store has one version of each block, so that takes a new format of the store. We did not build that, and have not shown it to be impossible.

## Cost

None.

## Test

`a_block_beneath_a_corrupt_orphan_can_be_recovered_although_an_unverified_drive_was_full`. `a_corrupt_orphan_on_a_verifier_costs_no_block` is expected to fail.

## Attack

The code was read for an orphan above an acknowledged write that only a verifier has. Nothing was found, and nothing was staged.

## Later

[Marks](../marks.md) keep the older data. The block still fails until `paddock disk recover`.

`a_write_beneath_a_corrupt_orphan_is_read_without_a_recovery_although_other_drives_were_unverified` shows that, and is expected to fail.
A review suggested recovering such blocks automatically, since a drive must keep what it has synced. We did not: the second run above would then give a stale read after one old drive and one bad sector.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof, and it holds, also if B was wiped. It does not cover a B of which the voters heard a heartbeat from after the gateway was fenced, which rules the second run out, although that read fails too.

## A drive that was heard after the fence

Such a heartbeat rules the second run out only if B's process has run throughout. An independent review (model-labelled, by reading) has checked this pair, and it holds:

1. Only A stores a write, and its gateway dies. B's host is paused for a moment. The disk is taken over, and the voters hear B. That sector of A goes bad, and B loses power.
2. A and B acknowledge the write, and its gateway dies. B's host is [reverted unnoticed](reverted-host-serves-older-data.md) by that moment, before its next heartbeat. The rest is as in the first run.

B's memory, drive and messages are the same from then on. The older version is right in the first run, and stale in the second.
`a_write_beneath_a_corrupt_orphan_is_read_beside_a_drive_that_was_heard_after_the_take_over` is the first, and is expected to fail. `a_rotten_write_is_no_orphan_beside_a_reverted_drive_that_was_heard_after_the_take_over` is the second, and demands the error.

This pair is weaker than the first: without the loss of power, Paddock trusts B in both runs. No cure was tried, since it would trade an error for a wrong answer.

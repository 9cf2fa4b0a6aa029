# After `accept-loss`, the end of one rebuild deleted a new write on another replica

## How it showed

In [seed 510057894](../fresh-seeds.md#beside-the-last-fixes) two slots waited for the operator after one loss of power. The cluster had just emptied a verifier's copy of each by itself.
A story then showed that this can delete one of the two copies of an acknowledged write. The write would have been lost with one more drive.

## Cause

A node had stopped before its drive recorded its rejoin, and an accepted loss then gave it a slot. When it returned, its drive passed for one that had been put back.
Such a copy is emptied when the other untrusted replica is rebuilt, unless a loss was accepted after the drive's return. Here it was accepted before, and still held.
So the node had been acknowledging writes, and the other's rebuild could have missed them.

By reading, the same happened to a drive that was really put back, if its node stopped in the same way, the loss was accepted, and the node started again.

## Fix

The end of a rebuild empties no copy while an acceptance holds in the slot. A rejoin already emptied none then.

This keeps no data that the operator was not told of. Another drive's return withdraws the acceptance, so the copy is one that the acceptance covered, and the slot's clients were cut off then.

## Cost

None was measured. No format or protocol changes.

## Test

`a_write_that_follows_an_accepted_loss_is_not_deleted_when_another_rebuild_ends` failed without the fix, in the check of promises 1 and 4. The mutant is `accepted_copy_is_emptied`. With the fix the seed no longer fails.

## Attack

One lead was not staged. The acceptance lapses if the third replica goes `Out`. If the report of the rebuild is held up until then, it still empties the copy. The slot then waits for that replica or for the operator.

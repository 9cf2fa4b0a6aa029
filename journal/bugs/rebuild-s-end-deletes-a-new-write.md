# After `accept-loss`, the end of one rebuild deleted a new write on another replica

## How it showed

In [seed 510057894](../fresh-seeds.md#beside-the-last-fixes) two slots waited for the operator after one loss of power. The cluster had just emptied a verifier's copy of each by itself.
A story then showed that this can delete one of the two copies of an acknowledged write. The write would have been lost with one more drive.

## Cause

A node had stopped before its drive recorded its rejoin, and an accepted loss then gave it a slot. When it returned, its drive passed for one that had been put back.
Such a copy is emptied when the other untrusted replica is rebuilt, unless a loss was accepted after the drive's return. Here it was accepted before, and still held.
So the node had been acknowledging writes, and the other's rebuild could have missed them.

By reading, the same happened to a drive that was really put back, if its node stopped in the same way, the loss was accepted, and the node started again.

## The first fix was incomplete

017f163f emptied no copy while an acceptance held. But an acceptance lapses when any replica goes `Out`, even the one that rebuilds.
A trial cut that node off as its rebuild ended, so that its report came after the lapse. On real processes **the write was lost** in 5 of 8 runs of three variants.

## Fix

A drive's return is now the rejoin at which it took another drive's place, and lost every slot. A later rejoin with the same drive does not move that epoch.
So an acceptance that the copy served under is never older than the return, and the end of a rebuild keeps the copy.
A drive that has missed the record of a rejoin is thus treated like one that has recorded it.

This keeps no data that the operator was not told of. Another drive's return withdraws every acceptance and moves the epoch, so the copy is one that the acceptance covered.

The condition of 017f163f is gone. An acceptance that holds is never older than the return, so it decided nothing any more.

## The second fix caused two wrong answers

A trial found both, on real processes. In each, a drive that was put back kept an orphan write that reads had ruled out. A running guest and a snapshot then read it, with no error.

- **An early image hid the drive's return.** The node rejoined with an image from before the drive's first rejoin, and was killed. The drive itself covered that image's watermark, so it passed for the same drive, and no return was noted.
  Now a drive counts as another if its last recorded rejoin is later than that of the logged watermark, and earlier than the node's last. The drive that made the last rejoin cannot have recorded such a one.
- **An acceptance that lost no data kept the copy.** It came after the return, which no longer moved. Now only an acceptance in which the slot's data counted as lost keeps the copy. No other lets two untrusted copies acknowledge a write.

The trial drafted this cure, and it was then reviewed. In the trial's runs each case showed in 3 of 3 with c18b05d5, and in 0 of 2 with the cure. With the cure, the script of the lapsed acceptance kept its write in 2 of 2.

## Cost

None was measured. No format or protocol changes.

## Test

`a_write_that_follows_an_accepted_loss_is_not_deleted_when_another_rebuild_ends` failed without either fix, in the check of promises 1 and 4. With the first fix the seed no longer failed.
`a_write_that_follows_an_accepted_loss_is_not_deleted_after_the_acceptance_has_lapsed` failed in the same way with the first fix alone. The mutant is `accepted_copy_is_emptied`.
With the second fix alone, the trial's script kept the write in 2 of 2 real runs. Of 1,000 seeds of `second-losses` from 650,000,000, and 500 of `late-rollbacks` from 650,100,000, none failed.

`a_drive_that_follows_its_own_early_image_brings_no_orphan_write_with_it` and `a_drive_that_is_put_back_before_an_acceptance_that_loses_no_data_brings_no_orphan_write_with_it` both failed without the cure, in the check of promise 6.
The mutants are `early_image_hides_a_return` and `any_acceptance_keeps_a_superseded_copy`.

## Attack

The trial drafted the second fix, and it was then reviewed. With both fixes the write was lost in 0 of 4 real runs.
An orphan write on a drive that was put back under an acceptance did not show, in 2 real runs and 7 stories.

A node that rejoins with an image of its drive, serves nothing, and rejoins with a later image still passes for having the same drive, if both had recorded the same rejoin. The first then counts as the return, but the second withdraws no acceptance.
Another trial attacked the cure. None of 597 rejoins, 284 of them cut short by a kill, took an intact drive for another. But the second part [widens an older bug](second-put-back-drive-empties-the-first.md), which is open.

# Damage in one block made a resync destroy both good copies of another

## How it showed

Replica B rebooted. A and C acknowledged a write to block X. A write to block Y of the same slot reached only A, and its gateway died. Then Y rotted on A, and X on C.
After B had caught up, Y was damaged on all three and read as `EIO`, although B and C had had its acknowledged data. No read was wrong. This breaks V8 and V15.
Found on real processes, at f9e6709e and 548c864d, by the trial that attacked [another fix](rebuild-copies-a-corrupt-orphan.md).

## Cause

A task listed the sources that showed any damage in the slot. It took two of them for two copies of one write, and then copied every damaged stamp.
C's repair next saw Y damaged on A and B, and gave up the last good copy.

## Fix

A task notes which sources show a damaged stamp in each block. An unverified copy counts itself too, where its verifier shows one. A stamp is copied if its own block has two such witnesses, or if its write is known to have been acknowledged.
A rebuild, or a backfill that has not heard every replica, copies every stamp as before, since the missing replica may have had any of them.

That gives no stale read. A stamp is now left out only if the task would have left it out in a slot with no other damage.
Witnesses are not counted for each stamp, because one source may have an orphan above the acknowledged write that the other shows.
If a block's second witness appears only when the sessions run again, that source's stamp is copied at once. It is at least as high as any write that both acknowledged.

## Cost

While a task runs, it keeps a bitmap of 128 bytes for each witness and each object that has damage. No format or protocol changes.

## Test

`damage_in_one_block_does_not_spread_the_corrupt_orphan_of_another` failed without the fix.
`a_catch_up_copies_damage_that_two_sources_show_in_one_block_under_different_stamps` shows a stamp that must still be copied. The mutants are `damage_is_counted_by_slot` and `damage_of_two_sources_is_ignored`.
On real processes, the trial's case now reads Y's acknowledged data in both orders of the sources, also if X has rotted on both.
The 3,000 seeds from 640,000,000 on had no failure: a third each without an aim, of `second-losses` and of `late-rollbacks`. Of those, 489 were checked only in part.

## Attack

A second trial ran 79 random rounds on real processes, with rot during resyncs, drains and flapping links. None of 86,081 reads was stale, and no node died. 16,803 gave `EIO`, and were not checked for whether they had to.
That trial found [an older bug](rebuild-across-a-handover-reads-older-data.md) in the same function.

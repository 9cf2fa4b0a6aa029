# Intact drives that are put back were not trusted

## How it showed

Two replicas of a slot were stopped cleanly, and started once with empty data folders. Their drives were then put back untouched, as the runbook said. The slot stayed
`DATA_LOST` until `accept-loss`, which cut the guests off. No data was lost.
Found by the outside check of cdf07e0.

## Cause

A rejoin replaces the node's watermark with that of the new store, so the returning drive counts as one more new one. Only a rebuild from two trusted copies ends distrust.

## Fix

To trust the drive again would be wrong, since its replacement may have acknowledged writes. So it is still rebuilt, but from other sources. See `core/membership/src/replaced_drive.rs`.

1. An untrusted replica stores no write while another replica of the slot is untrusted too, unless the loss was accepted.
2. When a node rejoins with another drive, the state remembers the one that it had, if that was verified everywhere.
3. If that drive returns, closed or with its note, its copy has *returned* in each slot with which the node has not been trusted since, and in which no loss was accepted.
4. A returned copy is rebuilt from the other replicas that are trusted or have returned, if the slot is whole as below. The slot then no longer counts as lost.

**Why it is right.** Two replicas X and Y acknowledge a write under one epoch. By step 1, one of them was trusted then. The write is on one of their present drives in each of these cases:

- X is trusted now. It has never lost the write, or has been rebuilt since. If it is unverified and the node that rebuilds is its lost verifier, nothing is rebuilt, as before.
- Both have returned. Whichever was trusted stored the write on the drive that is back, and that drive is proven complete.
- X has returned, and Y had lost its data before X's drive was replaced. Y was absent or untrusted for as long as the replacement ran, so the write is on X's first drive.

If one of those holds for all three pairs, the slot is whole: the returned copy and its sources have every acknowledged write. Nothing is trusted before it has resynced from all of them.
A returned drive brings back no orphan write that a consistency check has ruled out, because such a check needs every replica to be trusted.

## Cost

Writes to a slot with two untrusted replicas wait, as its reads did already. A member's record is larger. A drive that was not stopped cleanly still needs `accept-loss`, because the replacement has overwritten its note
and it could be an older copy. So does one whose replacement shared writes with a drive that is not back. The state remembers one drive for each node.

## Test

`two_drives_that_are_put_back_intact_need_no_operator` and the four stories after it, in `old_drives/restored_drives.rs`.

## Attack

The argument was read against moves, left-out layers, pruning, verifiers and forced quorums. These were staged, in the last five stories of `old_drives/restored_drives.rs`, and held:
a copy from an earlier clean stop; a snapshot, a coalesce and writes while the first drive was out; an excluded orphan write on the drive that returns; an accepted loss in between; and drives that had lost power.
Those last still need `accept-loss`, and then lose nothing. So does the drive of a node that was killed, although the note that its replacement finds could vouch for it. That was not built.

The fix had made a closed drive outrank any note. After a forced quorum that [hid an old drive](old-drive-matches-a-forced-log.md), which is mended.

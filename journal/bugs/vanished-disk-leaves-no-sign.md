# A disk vanished after a forced quorum with no sign, and its blocks were deleted

## How it showed

In a story, which had been kept as a stated limit. A review of those limits found it curable. A disk was created and written in entries that `force-quorum` gave up. If its drives held no older disk, status showed nothing.
In every case the drives deleted the disk's blocks as they rejoined, before any operator had been told.

## Cause

A store records the entries that it acts on, and one that relies on a lost entry loses its seats. That was the only sign, and a drive without seats has none to lose. After its rejoin it freed whatever the log did not know.

## Fix

Such a drive no longer rejoins. Its node logs that it is *set aside*, and status shows `DATA_LOST`. A drive writes nothing before its rejoin, so it stays as it was. `accept-loss` lets it in, and then goes on to the slots that are lost.

The other design was to let the drive rejoin, and only to hold back its deletions. It was not built, for two reasons. A slot that comes into use again is not filled, so kept blocks could show in a disk that grows again.
And a drive that has recorded the new era is of no use with the lost log, should that turn up.

An independent test of this fix found that the command of 0.2.0 accepted such a loss without asking. It takes a loss that lists no slot for none, and sends it on to get the cluster's refusal.
So the acceptance now needs `lost_changes=true` in its query, which no earlier client sends.

## What remains

The entries are lost, as [the proof for two old voters](two-old-voters-undo-events.md#what-remains) shows. `paddock inspect --export-lost` reads the disk's blocks from those drives.

## Cost

One more question in `accept-loss`. Two events, a command and a table of the state need format 3. Before that, drives rejoin as they did.

## Test

`a_disk_whose_creation_was_given_up_is_reported_and_kept_although_its_drives_hold_no_other`, `a_written_disk_whose_creation_was_given_up_shows_as_lost_data`,
and with real processes `old_event_logs_beside_current_stores_lose_no_disk_without_the_operator`.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof, and it holds for the entries. It does not cover the disk's blocks, which are on the drives until `accept-loss` deletes them.

# A new disk is placed on two dead nodes

## How it showed

Two nodes joined and died. A disk that was created within their grace period stalled, and then needed `accept-loss`, although it had never been written and six sound nodes ran.
Found by the outside check of cdf07e0.

## Cause

A new slot always started at its target, which includes nodes that are `Away`.

## Fix

If two nodes of its target are away, a new slot starts on the nodes that are running. The state records that, so that the balancer looks for it and moves it later.

A slot that other disks use has their data, and cannot be placed anew. So each new column of a disk, at its creation or when it grows, tries up to 16 salts for a slot that is not stalled.
The disk's record lists those that are not zero. This replaces a search for a disk id, which could help neither a disk that grows nor a very large one.

No block can be looked for in two slots. A salt is set by the event that brings its column within the disk's size, and never changes, and a disk never shrinks. A replica or gateway whose view
lacks that event finds the object beyond the disk's end, and neither reads nor writes it. A clone reads its base in the base's own slots, and only within that disk's size.

## Cost

Such a slot moves once those nodes are back. The state has two new fields, and a few bytes for each salt. Creating or growing a disk looks at each new slot once more, and up to 16 times while slots are stalled.
That look is about a third of the work of creating a disk, in a profile of 600 nodes that replayed the creation of 40,000.

A column still stalls if all 16 of its slots do. With a quarter of all slots stalled, that is one column in four billion.

## Test

`a_new_disk_starts_on_running_nodes_if_two_of_a_slot_s_targets_are_away`, `a_new_disk_shares_no_stalled_slot_with_other_disks`, `a_disk_that_is_very_large_or_grows_gets_no_stalled_slot`,
`a_disk_that_grows_salts_only_its_new_columns_and_every_object_is_still_in_one_slot`;
*sim* `a_disk_that_grows_while_slots_are_stalled_is_served_throughout_and_keeps_its_data_when_they_are_back`, with a mutant.

## Attack

The start on running nodes was only read, for too few zones and for the cost of a thousand new disks in one entry, with no finding. The salts were attacked later, with no finding:

- Every caller goes through `Disk::slot_of` or `Disk::slots`, with the disk that owns the layer. A replica checks the disk's size before it reads or writes. Neither the audit nor the outside check computes a slot.
- The seeds' disks are too small to draw a salt. So a patched build gave three columns in four one, depending on the event's position. With it, none of 600 fresh seeds failed.
  Nor did 18 tests with real processes: of clones, flattening, roll-backs, coalesces, growth, export, scrub, `inspect` and `accept-loss`.
- Of some 500 stories, three failed with that build. Going by their messages, each counts on where its slots lie: who runs a transfer, which replicas are voters, and which node is a bystander. None gave a wrong answer.

# Floors were dropped by the voters, failed sound blocks, and held up a close

An independent test of [the logged floors](../floors.md#logged-floors) found the second and third of these on real processes, and a review the fourth. The stories are in `old_drives/floors.rs`.

## Many floors were never logged

Our story for the next bug found this one. Two drives lost 300 scattered writes of one object, and another host read the older data.
The gateway proposed up to 256 floors in one event, and the voters drop a gateway's event of over 1 KiB. An event now has at most 24.

## Joined floors failed sound blocks

With 300 lost writes, 171 sound blocks gave `EIO`, since a layer had room for only 256 floors. All disks now share room for 32,768 more, which take under 1 MB of an excerpt. The same test then failed none.
`no_sound_block_comes_under_a_floor_although_hundreds_around_it_are_lost` shows both bugs, and each has a mutant.

A later independent test met this with one bad drive: 600 blocks had failed while their good copies were out, and 1,889 failed after the repair. It now passes too.

Beyond that room, floors are still joined, and a gateway that is broken into can use it up. No bounded state can name every set of blocks, and an error is better than older data.
`no_sound_block_comes_under_a_floor_however_many_others_are_lost` is expected to fail.

## A closed disk stayed in use

After its nodes had restarted, the disk's next attachment looked for all the writes of the last one, and the close waited for that. `disk remove` was refused in 12 of 12 cases.
A gateway now [settles its last writes](both-drives-lose-a-write.md#a-trace-before-each-parting) before it detaches a disk, so those need no later check. None of 6 removals was refused. A check of an open disk's writes still holds up its close, since it protects them.
`a_disk_that_was_closed_before_its_nodes_restarted_is_not_searched_at_its_next_opening` shows the fix.

## A recovered block failed again

A removal erased the disk's record of its recovery, which voids the floors in a gateway's memory. After a restore, those held again. The record of a finished recovery now stays.
`a_recovery_still_ends_the_error_once_its_disk_has_been_removed_and_restored` got `EIO` without that.

## Status did not name a failing block

That later test also found this. Only one running replica had a write, and its copy was damaged. Status took that for an orphan write, although the log had its floor.
It now names a listed block that has a floor, if a holder of its slot is out or lost: `status_names_a_failing_block_whose_write_only_one_running_replica_has`.

If both drives have lost the write, no drive lists anything, and a floor stays in the log after its block is overwritten. So status cannot name that block, and nothing was tried.
`status_names_a_block_whose_write_both_drives_have_lost` is expected to fail.

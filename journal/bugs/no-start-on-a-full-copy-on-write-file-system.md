# A node did not start on a full file system that cannot overwrite in place

## How it showed

That is ZFS, or btrfs with a snapshot. The same would happen once the overflow area is used up.
Found by the outside check of cdf07e0.

## Cause

A start must write, and counted on overwriting space that stays allocated.

## Fix

A node keeps a ballast as large as its overflow area, and shortens it by 1 MiB whenever a start finds no space. It is allocated in those steps too: as one extent, btrfs freed none of it until all was gone. In a running node, the store and the event log each give up at most half of what they find,
and only when a write of theirs has failed. Giving it up as soon as the file system is full only fed the program that was filling it.
A plain file would not have done on btrfs, because the snapshot that causes the trouble would keep its blocks.
There it is in a subvolume, which snapshots leave out. On ZFS it is written with incompressible data; that has not been tried on ZFS itself.

## What cannot be promised

A start, or a deletion, once the ballast is gone. That is a known issue.

Both must write. A deletion that is not durable frees nothing, and a node that served without recording its rejoin would leave a drive that no later start could tell from a copy made before it.
Where every write needs a new block, a node can get one only by freeing another. A block that a snapshot shares is not freed, and one that is freed belongs to whoever writes next.
So for any ballast there is a run in which another program takes each freed block before the node does, and to the node that run is the same as one with no ballast. Only the file system can set space aside for one program, by a quota or a reservation.

The process says that it has no space, and ends. systemd starts it again every two seconds, without limit, so it is back as soon as there is space. Meanwhile it is an absent node, and is replaced after its grace period.

## Cost

From 16 MiB to about 1 GiB more of each store's file system, and at most a sixty-fourth of it. On btrfs the data folder contains a subvolume, which `rm -r` removes, but which keeps `btrfs subvolume delete` from removing its parent.

## Test

`a_node_starts_again_on_a_full_file_system_that_cannot_overwrite_in_place_as_root`, `a_disk_is_removed_on_a_full_file_system_that_cannot_overwrite_in_place_as_root`, `an_event_log_that_finds_no_space_takes_some_from_the_ballast_as_root` and `a_running_writer_leaves_half_of_the_ballast_for_a_start`.
`a_node_starts_again_although_another_program_has_taken_the_space_of_its_ballast_as_root` is expected to fail.

## Attack

`paddock prepare` did not give the ballast to the service's user, so in a data folder that root had copied it could not be given up. It now does, and follows no link of that user's
(`as_root_prepare_follows_no_link_that_the_service_s_user_can_make`). The event log's release had no test, and now has one, which fails without it.
By reading: no command opens the ballast but the node itself, `replace-drive` leaves the old folder alone, and a ballast grows only while four times what it lacks is free, so many nodes on one file system cannot fill it with theirs.

## It came back with the page store

That store has no ballast, so the fix and the tests above are gone, and such a node again does not start until there is space.
[The changed tests](../changed-tests/page-store-on-drives.md) name the test that took their place.

## A smaller ballast

An independent test of the stores showed three nodes that could not start on a full btrfs. The argument above does not cover that, since no other program was taking space any more.
So a data folder on btrfs has a ballast again, of 32 MiB, in a subvolume. A start that finds the file system full gives up half of what is left, and one that finds much space makes it whole.

It costs that space, and `btrfs subvolume delete` refuses the folder's parent until the ballast is removed. `a_node_starts_again_on_a_full_btrfs_with_a_snapshot_as_root` waited in vain for its node without it.

A running drive still stops, and so does a restarted one once guests have overwritten as much as it freed. No ballast prevents that, short of one as large as the store.
ZFS, and stores on another file system than the data folder's, have none: we had no ZFS to try it on. We did not refuse btrfs, which works for as long as it has space or no snapshot.

# A node went on serving from a store that was deleted

## How it showed

A script deleted the store files of two running nodes. Health stayed `ok`, writes were acknowledged, and a scrub passed. A clean restart of both gave `DATA_LOST`.
A node whose loop device was cut to no size stayed `Up` too, and logged nothing.

## Cause

An open file outlives its name, and nothing looked at the name again. Beyond a device's end Linux reads nothing and refuses writes with `ENOSPC`, and the driver took those for a hole and for a full file system.

## Options

| Option | Why not |
| --- | --- |
| End the process | That closes the last descriptor of a deleted file. A clean-up job that runs on every host would then destroy all three copies. After a rename or a mount, systemd would start the node on a new, empty store. |
| Write the event log again from memory | It cures one of three files, and races with the `rm -r` that is under way. |
| Give the deleted file a name again | `linkat` refuses a file with no links. A copy can take hours, on a file system that somebody is trying to empty. |
| inotify | It sees no mount, and needs a watch on every folder of the path. |
| Only let the lease lapse | The store would still record epochs, so a copy of it would fall behind the node's note, and count as an old drive. |
| **Compare each path with its open file, and freeze** | Chosen. |

## Fix

The log's thread compares the data folder, the event log, the store and a used overflow area with their paths. It does so once a second, and before each write of the log.
If one differs, that thread, the data threads and the control thread wait, the heartbeats stop, and the node hangs up on admins. The watchdog is still fed. The log names the file, and its place under `/proc` if it was deleted.

The first version left the control thread running. With two of three nodes frozen, nobody could then be reported gone, and status said "3 of 3 voters vote". Now it names them as silent.

A store that has shrunk has nothing left to save, so the process ends. So it does after a short read or `ENOSPC` on a block device. A truncated event log is written again from memory.

## Cost

- Three `stat` and four other small calls a second, and for each write of the event log.
- A node whose deleted store nobody needs stays `Away` until an operator restarts it.
- A full thin pool under a device now stops the node. Before, the node waited.
- A store that is overwritten in place keeps its inode, and only its checksums show that.

## Tests

`cli/tests/cluster/faults/drives/displaced.rs`, and `a_read_or_a_write_fails_the_driver_once_the_device_has_lost_its_size_as_root` for each backend. One test deletes the files of all three nodes, follows the logs' advice, and reads the data back.

## The last second

A review of the stated limits noted that writes were still acknowledged until the next check. A drive's thread now compares its file with its path after each turn that has committed something, before it sends the replies, and holds those until the file is back.
That costs two `statx` calls in such a turn, for a store in a file only; it was not timed. They ask for no times, since Linux 6.13 and later would then update the inode at the next write.
A store's earlier writes still go with a deleted file if the node restarts before that is copied back, as with any lost drive.

`a_store_acknowledges_no_write_from_the_moment_that_it_has_left_its_place` shows it.

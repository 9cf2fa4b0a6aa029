# One device under two paths became two drives, and lost its data

## How it showed

An independent test of situations that operators of similar systems have met gave `init` and `join` both paths of each host's device, as `/dev/sd[b-z]` does on a shelf with two cables.
They succeeded, and health was `ok`. After a clean restart none of 32 acknowledged writes could be read. `drive add --erase` also erased a serving drive through its second path.

## Cause

Everything relied on the exclusive open, which covers one path. The node then found both paths blank at once, and formatted two stores on the same sectors.

## Options

| Option | Verdict |
| --- | --- |
| Compare serial numbers among the arguments, and in `node.toml`. | It needs a check in each of five commands and at the start. It misses another node of the host, and a file system that is mounted through the other path. |
| Format all of a node's drives in turn. | One drive that hangs would hold up the others, and `--erase` is not covered. |
| **After each exclusive open, try the device's other paths too.** | Chosen. It lies beneath every command and the node. |

## Fix

A device is refused if another with the same serial number and WWID is mounted or open exclusively. Some enclosures give all their drives one serial number, and a node that has such drives must go on starting. So two devices whose first pages differ are never the same.
The first version did not look up a partition's WWID, so a review saw it take the blank partitions of two RAID volumes for one.
A node now also refuses another drive's store before it locks the device. A second path that is still listed could otherwise keep the real drive from opening.

Two smaller guards cover devices without a serial number. A node formats such blank ones in turn, so the second path is found to hold the first one's store. And `drive add --erase` refuses a device whose superblock is that of a serving drive.

## Cost

Blank drives in an enclosure that gives them all one serial number and WWID must be added one at a time. A blank device without a serial number that hangs holds up the formatting of others like it.
A spare that holds a copy of a serving drive must be cleared by hand, as the refusal says. Another serial number proves nothing, since a mapping over a path has one too.
Without a serial number, `init` and `join` still accept both paths, and the node leaves the second out. `join --erase` erases what it is told to, although another node may use that through another path.

## Tests

`as_root_a_second_path_of_a_drive_is_refused_by_every_command_that_would_format_it`, `as_root_a_node_whose_configuration_lists_a_drive_under_two_paths_makes_one_store_on_it`

# A node started before its drive was mounted, and rejoined as empty

## How it showed

At boot a drive with `nofail` in `/etc/fstab` came ten seconds late. Its node made a new store on the root file system, and a clean shutdown of the
cluster ended in `DATA_LOST`. Once the mount arrived, the node wrote into the real drive's event log, at the offsets of its own.
Found by the outside check of cdf07e0.

## Cause

The unit was not ordered after the mount, `prepare` created a missing folder, and the log was opened by its path for each write.

## Fix

A systemd generator adds `RequiresMountsFor=` for the folder that the configuration names. A fixed line in the unit would not do: it cannot be
taken back when a node leaves a dead drive. `prepare` creates no folder. The log's files are opened through the folder's descriptor.

## Cost

On a new file system, the operator or `replace-drive` has to make a data folder that is not its root.

## Test

`as_root_a_node_waits_for_its_drive_s_mount_even_under_home` and `a_folder_that_takes_the_place_of_the_log_s_is_never_written_to`

## Attack

By reading: if the data folder is a link to a mount point, systemd waited only for the link's own file system. The generator now names the link's target too
(`as_root_the_unit_waits_for_the_mount_that_a_linked_data_folder_leads_to`, which checks the settings and boots nothing). It cannot see a link on a file system that is itself mounted later.

Generators run before most mounts, so a link to a folder *on* the drive led nowhere, and the unit did not wait. What is missing is now taken as written. A target under `/home` is made visible to the
service, and a link that root has not made gets no bind mount (`as_root_the_unit_s_settings_follow_root_s_link_to_a_drive_that_is_not_mounted_yet_and_nobody_else_s`, which boots nothing either).

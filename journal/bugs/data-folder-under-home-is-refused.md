# A node's service could not use a data folder under /home

## How it showed

`paddock init --data /home/paddock` made a node that failed with "Permission denied".
Found by the outside check of cdf07e0.

## Cause

The unit hides the home folders, with `ProtectHome=yes`.

## Fix

For such a folder the unit's generated settings put an empty file system over the home folders, and bind only the data folder into it.

## Cost

None

## Test

`as_root_a_node_waits_for_its_drive_s_mount_even_under_home`

## Attack

The test fails without the generated settings. By reading: root binds the folder only after refusing links that it has not made itself. Nothing was found.

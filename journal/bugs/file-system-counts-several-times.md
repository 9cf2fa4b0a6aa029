# A file system's space counted once for each folder on it

## How it showed

An independent test gave a node three folders whose mounts had been forgotten. Health was `ok`, status said that 1,832 MiB could be written, and `ENOSPC` came after 592.

## Cause

Each store took 90% of its file system as its capacity.

## Fix

`init`, `join`, `drive add` and `drive replace` refuse a folder on the file system of another of the node's stores, unless it is given a `--capacity`.
Dividing the space among the folders would have given the right figure, but hidden the forgotten mounts, and shrunk existing drives at an upgrade.

## Cost

Such a folder needs the option. Capacities that the operator gives are believed, and so is a configuration that was written earlier.

## Test

`folders_on_one_file_system_become_drives_only_if_each_is_given_its_capacity`

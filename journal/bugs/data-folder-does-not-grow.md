# A store in the data folder did not grow with its file system

## How it showed

An independent test grew a node's file system. The drive kept its size, against the guide, and status advised adding nodes.

## Cause

`init`, `join` and `node replace-drive` wrote 80% of the free space into `node.toml`, as if the operator had fixed that.

## Fix

They write only a capacity that was given. The data folder is then like any other, and may take 90% of its file system.

## Cost

On a file system that holds much else, the drive's share is too large unless it is given a `--capacity`. The store still leaves a thirty-second of it free, up to 1 GiB, and `NEAR_FULL` warns of it.

## Test

`as_root_a_store_in_the_data_folder_grows_with_its_file_system`

# A node's start formatted a device that `join` would have refused

## How it showed

Suspected by a tester of the operator's tools, from reading, and staged by a developer on a loop device. After a reboot a device's name can lead to another drive. One with the signature of an md array's member near its end (metadata 0.90 or 1.0) and zeroes at its start was formatted.

## Cause

`init`, `join` and `replace-drive` look at the first and the last MiB. A start looked only at the first 128 KiB. Most signatures lie in there, so ext4 and btrfs were refused.

## Fix

A start formats a block device only if it passes the same check. Otherwise it refuses, and writes nothing.
Another drive that is blank at both ends is still formatted. Name devices by `/dev/disk/by-id`.

## Cost

A node whose own device has lost exactly its start no longer rebuilds by itself. It needs `node replace-drive --erase`.

## Test

`as_root_a_node_formats_no_device_that_begins_with_zeroes_and_has_a_signature_further_on` passes.
`as_root_a_node_formats_no_other_drive_that_is_blank_only_at_its_ends` is expected to fail.

## Attack

On real processes, a tester put one byte at five places in the first and last MiB of two loop devices, of odd sizes and with sectors of 512 and 4,096 bytes. Each start refused, and wrote nothing.
A node that was killed within about 10 ms of its first write to a blank device started again, 30 times of 30, and `replace-drive --erase` worked; no power cut was tried.

# A node's start formatted a device that `join` would have refused

## How it showed

Suspected by a trial of the operator's tools, from reading, and staged on a loop device. After a reboot a device's name can lead to another drive. One with the signature of an md array's member near its end (metadata 0.90 or 1.0) and zeroes at its start was formatted.

## Cause

`init`, `join` and `replace-drive` look at the first and the last MiB. A start looked only at the first 128 KiB. Most signatures lie in there, so ext4 and btrfs were refused.

## Fix

At first a start made the same check. That still formatted another drive that was blank at both ends.

So `init`, `join` and `replace-drive` now write a mark into the first MiB of the device that they are given. A start formats a block device only if its ends hold nothing but that mark, or if all of it reads as zeroes.
Otherwise it refuses, and writes nothing. The mark can outlast the format, so zero the whole first MiB of a node's drive before it gets another use.

## Cost

A node whose own device has been blanked only in part no longer rebuilds by itself. It needs `node replace-drive`, with `--erase` unless both ends are blank.
An empty device without the mark is read from end to end at the start. That [can take hours](blank-drive-never-starts.md). `node replace-drive` skips it, and the node's log says so.

## Test

`as_root_a_node_formats_no_device_that_begins_with_zeroes_and_has_a_signature_further_on`, and `as_root_a_node_formats_no_other_drive_that_is_blank_only_at_its_ends`, which [was changed](../changed-tests/devices-and-hosts.md#the-mark-on-a-device).

## Attack

On real processes, a trial put one byte at five places in the first and last MiB of two loop devices, of odd sizes and with sectors of 512 and 4,096 bytes. Each start refused, and wrote nothing.
A node that was killed within about 10 ms of its first write to a blank device started again, 30 times of 30, and `replace-drive --erase` worked; no power cut was tried. That was before the mark.

Another trial cut the power 30 times during the mark and 58 times during the format. Every node restarted, and every read was right. One foreign byte at 16 boundaries was refused each time.
A large blank drive [never started under systemd](blank-drive-never-starts.md).

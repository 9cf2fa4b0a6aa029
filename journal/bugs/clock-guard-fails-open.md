# The clock guard was off on ARM, and once its clock could not be read

## How it showed

An independent check of [the proofs about reverted hosts](reverted-host-serves-older-data.md) found both by reading. In either case a revert went unnoticed although the machine had a clock that shows it.

## Cause

[The guard](../clock-guard.md) knew a virtual machine only by a flag of x86 processors, and took a failed reading for one without a jump.

## Fix

The device tree, the firmware's tables and Xen's own file also show a virtual machine. A clock that was read before, and then fails five readings in a row, counts as having jumped, both in a running node and at its next start.

The same check proposed to catch reverts of 1.2 to 3 s, by comparing with all recent readings. That was not built. A kernel that follows NTP sets the hardware clock now and then, and a step of a second would then restart sound nodes.

## Cost

A node whose hardware clock disappears verifies its drives once. No ARM machine was tried: the test has only such a machine's files.

## Test

`notes_are_not_believed_once_the_hardware_clock_can_no_longer_be_read` and `a_virtual_machine_is_recognised_without_the_flag_of_x86`.

# `disk recover` nearly stood still while its disk's client kept reconnecting (open in part)

## How it showed

An independent test had a busy guest reconnect five times a second. A recovery of 4 s had not ended after 30 s. One of that test's three slow recoveries had no reconnections, and is not explained.

## Cause

A new generation fails the running steps, and each failed step paused the recovery for a second.

## Fix

The pause ends with the generation of the step that failed. That costs nothing.

## What remains

The case that showed the bug still fails, with a debug build on a busy machine, where its control took 2.4 s. We guessed that a detachment loses the recovery's progress.
But a story that closed and opened the disk twelve times did not show that. So the cause of the rest is unknown, and no test shows it.

## Test

`a_recovery_goes_on_while_its_disk_is_attached_again_and_again` failed without the fix.

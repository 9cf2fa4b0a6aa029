# `disk recover` nearly stood still while its disk's client kept reconnecting

## How it showed

An independent test had a busy guest reconnect five times a second. A recovery of 4 s had not ended after 30 s. One of that test's three slow recoveries had no reconnections, and is not explained.

## Cause

A new generation fails the running steps, and each failed step paused the recovery for a second.

## Fix

The pause ends with the generation of the step that failed. That costs nothing.

## Test

`a_recovery_goes_on_while_its_disk_is_attached_again_and_again` failed without the fix.

# An epoch that a drive had recorded still counted after a forced quorum

## How it showed

By reading the first form of [the rejoin rule](../../docs/design.md#the-rejoin-rule). A replica that rejoined in entries that were given up, and shared a write, was no verifier.
The record does not say who found it.

## Cause

A forced quorum uses the numbers of the lost epochs again. So the log took that replica to have left before the epoch that the drive had recorded.

## Fix

The record counts only if the node has rejoined since the latest forced quorum. Otherwise both other replicas are verifiers.

## Cost

A node's first loss of power after a forced quorum makes its reads wait for every absent replica, unless it has rejoined in between.

## Test

`after_a_forced_quorum_an_unproven_drive_waits_even_for_a_replica_that_left_long_before`

## Attack

By reading: a store now records its history with each epoch, so one whose record comes from entries that were given up is not trusted at all. Nothing was found.

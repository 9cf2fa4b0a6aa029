# Overwrites that waited for a coalesce kept a snapshot from being taken

## How it showed

In the attack on [the fix that brought that wait](overwrites-get-ahead-of-a-coalesce.md). In a full cluster whose coalesce was held up, a guest overwrote some blocks every second. A minute later a snapshot was still pending.

## Cause

A snapshot holds back no I/O while one of its disk's operations is stalled. Each overwrite waited for only 20 s, but the next had begun by then, so the disk was never quiesced.

## Fix

A write that begins while a snapshot is pending does not wait for a coalesce. Those that wait already go on, so the snapshot is held up for one wait at most.

## Cost

Such a write gets `ENOSPC` at once, as before that fix. After the snapshot it would [get the same](overwrite-of-a-snapshot-s-block-needs-space.md).

## Test

`a_stream_of_overwrites_that_wait_for_a_coalesce_holds_up_a_snapshot_for_only_one_wait`, which fails without the fix, and has a mutant.

## Attack

In one run on real processes, a trial took a snapshot in a full cluster while a stream of overwrites waited for a coalesce. It was taken, and held one moment of the disk, and writes got `ENOSPC` as the cost says.
That coalesce was only slow, so one that is held up for good was not tried.

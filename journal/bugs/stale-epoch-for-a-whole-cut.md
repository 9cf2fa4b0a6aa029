# Replicas that were cut off with most grantors served a stale epoch without end

## How it showed

Outside testing read it in the manual of 0.4.0, and compared that with the third promise. Before the grantors came, a lease had bounded that time.
On twelve real nodes, five voters were cut off from the rest just before they committed an epoch. The rest still acknowledged writes under the old epoch when the trial ended, 30 s later. The lease was 8 s.

## Cause

Most grantors need not have the latest entry, and renewed leases for whatever they had. [No answer was wrong](../an-old-epoch-for-a-whole-cut.md).

## Fix

Each epoch waits for [pledges](../pledges.md) from most grantors. In the same trial, the last write was acknowledged 6.6 s after the epoch.

## Cost

If most voters die in the last step of an epoch, guests wait for their return. [The decision](../pledges.md#what-it-costs) has the figures.

## Test

`replicas_that_are_cut_off_with_most_grantors_serve_the_last_epoch_for_at_most_a_lease`. The same story in format 4, which has no pledges, is expected to fail.

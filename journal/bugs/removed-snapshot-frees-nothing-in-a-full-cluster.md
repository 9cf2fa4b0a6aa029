# In a full cluster, removing a snapshot freed nothing

## How it showed

Each node went from 248 to 252 MiB of 256 and stayed there, with 60 MiB to be freed. Overwrites that had worked before got `ENOSPC` from then on.
Found by the outside check of cdf07e0.

## Cause

The newer layer is copied into the older one and was deleted only at the end, so its blocks needed space twice. The older layer takes the guest's writes meanwhile,
so an overwrite of a block that had yet to be copied needed new space too.

## Fix

- After each step, the replicas prune the copied blocks from the source (the pruning rule).
- A step that finds no space is skipped, since a later one may free some. Further passes take what is left, in smaller steps.
- A gateway's share of the reserve counts only what is still in use. It had counted every step.
- An overwrite of blocks that the source still has may use half of the reserve, which the pruning gives back.

Overwrites that get further ahead of the coalesce than that half [are still refused](overwrites-get-ahead-of-a-coalesce.md) until it has passed.
Two stalls were fixed later: beside [a replica that is too full to catch up](full-replica-holds-up-a-coalesce.md), and [with half of the reserve gone](used-reserve-stalls-a-coalesce.md).

## Cost

A new request between nodes, and for each step of a coalesce one more round trip and one more commit. A resync from a replica that has not pruned may fetch pruned blocks again, until the coalesce ends.
A coalesce that cannot get any space keeps making passes, which read as much as a running one does.

## Test

`removing_a_snapshot_frees_its_space_in_a_full_cluster` and the other stories in `full_coalesces.rs`, of which `a_full_cluster_takes_any_number_of_overwrites_ahead_of_a_coalesce` is expected to fail.
The store's randomised tests have further seeds, which prune.

## Attack

The stories in `pruning.rs` interrupt a coalesce at six points, with and without a reopening: by a blackout, by an old or empty drive on each replica, and by a replica that misses the copies and is drained.
They also flatten a clone of the pruned source, and have a gateway ask for pruning. None lost anything. By reading only: a coalesce that is replaced by another or by a flattening, rollbacks, incremental exports,
backfills, and replicas that are left out or excluded. One older bug turned up beside it: [an accepted loss did not restart a coalesce](coalesce-outlasts-an-accepted-loss.md).

A second attack read the pruning against what a store shows before a commit, and against forced quorums. It staged and fixed two bugs: [a listing could miss an object](listing-misses-a-pruned-object.md),
and [a snapshot could come back with later data](given-up-removal-changes-a-snapshot.md). It also read a copy that is acknowledged on the strength of an orphan write, two coalesces of one source, and a move's start and end, and found nothing.

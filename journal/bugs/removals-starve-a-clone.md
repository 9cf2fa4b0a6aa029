# A quick series of removals starves the reads of a disk's snapshots and clones

## How it showed

In the simulator, a clone's read never ended while its origin lost one snapshot in each round trip.

## Cause

A read of a sealed layer named the revision of the whole disk. So every removal made the replicas refuse it, and its gateway start it again, whichever layer the removal concerned.

## Fix

A removal changes what only one layer shows: the one that takes in its child, and keeps its id. That layer already records the entry in `coalesced_at`.
A read now names the later of that and the disk's last flattening or accepted loss. A layer that is deleted, or has become an alias, has no revision, and is refused as before.
A coalesce further down changes nothing that the layer shows, just as for a read of the disk itself.

The gateway starts a read of data again only if a layer that it names, down to the last base, has another id or revision.
We did not pace the removals instead, since that would slow a night of them and still starve a slow enough link.

## The other requests

That fix left out block status, discards, partial writes and flattenings, as an independent review of the journal pointed out. Stories showed a status, a discard and a flattening starve.
We had thought that object maps made them start again. But an operation keeps its maps, and a map of a layer is right for as long as that layer's own revision lasts. So the same rule now holds for all of them.

The flattening's story first passed without the fix, since each removal came between two round trips, and a step takes only one. Each now comes while answers are on their way.

## What remains

A reader of the second oldest snapshot starts again when the oldest is removed, since its layer gets a new id.

## Test

`a_clone_is_read_although_snapshots_of_its_origin_are_removed_faster_than_a_round_trip`, the three that begin with `quick_removals_starve_no`, and the stories in `revisions.rs`, which are unchanged.

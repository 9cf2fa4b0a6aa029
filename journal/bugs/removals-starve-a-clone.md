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

## What remains

A block status, a discard, a write of part of a block and a flattening still start again with every revision of a base. The first two go by object maps, which end with the disk's revision.
A reader of the second oldest snapshot starts again when the oldest is removed, since its layer gets a new id.

## Test

`a_clone_is_read_although_snapshots_of_its_origin_are_removed_faster_than_a_round_trip`, and the stories in `revisions.rs`, which are unchanged.

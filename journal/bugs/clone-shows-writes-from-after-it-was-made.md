**Superseded in part by [a guessed bound](clone-without-a-bound-shows-later-data.md).** What this file leaves open now gives `EIO`, unless an earlier release accepted the loss.

# A clone showed its origin's writes from after the clone was made

## How it showed

An independent review of [a proof](given-up-removal-changes-a-snapshot.md#what-remains) found that it left this case out, and a story then showed it. An earlier release had removed the clone's snapshot and the next one, and a forced quorum undid the clone's purge.

## Cause

Bounds came only from the origin's records, which no longer said when the base was sealed.

## Fix

A base is sealed before its clone's first layer begins. So a read through a clone also fails any stamp in the base that is of that layer's first generation or a later one.
The bound is worked out for each reader, since a gateway's excerpt lacks the other clones.

## Cost

None, until a forced quorum has cost the origin data. Each read then walks the clone's layers.

## What remains

A stamp names a generation, and not a time. A later write in a generation that was under way when the clone was made has the very stamp of an earlier one, so the proof covers it.
A coalesce of the clone's first layer moves the bound to the next layer's beginning, in the same way as for the origin. No test shows that.
A replica that has yet to merge the layers, or a log that still has the snapshot's entry, could tell the proof's runs apart. Nothing was tried for those.

## Test

`such_a_clone_shows_nothing_of_a_generation_that_began_after_it_was_made` read the later write without the fix.

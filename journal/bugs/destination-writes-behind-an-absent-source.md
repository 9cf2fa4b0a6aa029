# A hostile destination could write while the source was absent, and the source was not barred

## How it showed

By reading, and then in a story that forges a write in the destination's name.
Found by an attack on [another fix](destination-reads-change-their-mind.md).

## Cause

A destination attached the disk of an absent source in order to [settle its reads](destination-reads-change-their-mind.md). Replicas cannot tell a new write from such a repair.

## Fix

While the source has a claim, the destination gets the disk only by a switch-over, which bars the source. A node fences the absent source instead: it attaches the disk in the background and checks it, as it does for a snapshot.
The destination still attaches an unclean disk whose source has no claim, since no guest can come back to that.

Two other cures were rejected. Barring the source at the destination's attachment would let a mere read end the source's guest. Letting the destination restamp only data that a replica already has
would still let it bring back the older data of a replica that lags.

## Cost

If the source's gateway is absent, the destination's reads wait for the consistency check, and so for every replica of the disk. The destination's first write ends that wait, and so does `take-over`.
The state has one more index.

## Test

*sim* `a_destination_that_is_broken_into_cannot_write_behind_an_absent_source_that_is_not_barred`, `a_destination_that_is_broken_into_cannot_attach_the_disk_of_an_absent_source`

## Attack

By reading only: a destination attaches only at a switch-over, or while the source has no claim. Nothing was found.

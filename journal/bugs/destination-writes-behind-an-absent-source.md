# A hostile destination can write while the source is absent, and the source is not barred

## How it showed

By reading, and then in a story that forges a write in the destination's name.

## Cause

A destination attaches the disk of an absent source in order to [settle its reads](destination-reads-change-their-mind.md). Replicas cannot tell a new write from such a repair.

## What was tried

No fix was built. Barring the source at that attachment would let a mere read at the destination end the source's guest. Nodes would have to settle the blocks in the destination's place.

## Cost

None.

## Test

`a_destination_that_is_broken_into_cannot_write_behind_an_absent_source_that_is_not_barred`, an expected failure.

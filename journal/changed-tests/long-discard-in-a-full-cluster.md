# A long discard in a full cluster

Seed 3018837 failed at f77e60a8, because a discard got `ENOSPC`. The simulator allows that error if the discard begins or ends within a block, and a replica of one of its slots has refused a write as full since it began.

The check took the request's start from the sectors that the simulator follows. A long request begins before those. This one began within a block that a snapshot held, which is [a known issue](../bugs/overwrite-of-a-snapshot-s-block-needs-space.md).

The check now takes the request's real start. So it also no longer excuses a long discard of whole blocks whose followed sectors happen to begin within one.

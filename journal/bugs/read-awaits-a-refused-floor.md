# A read waited for ever for a floor that the state refuses

## How it showed

[Seed 7879 of the replica's fuzz target](../changed-tests/fuzzing-reserved-events.md#a-failure-beyond-the-tests-seeds) offered damaged blocks in a node's name, with a generation that their disk had not reached. A guest's read was never answered.

## Cause

A read that finds damage fails only once its floor is in the log. The state refuses a floor that the next gateway's writes could not reach, so the gateway proposed it for ever.
Only a node that lies makes such a stamp, since every generation after a forced quorum outranks the lost ones.

## Fix

The gateway proposes no floor from a later generation than its own, and the read fails at once.

## Test

`a_read_fails_and_does_not_hang_if_a_node_has_offered_damage_from_a_later_generation_than_the_disk_s`. Each new event changes what the fuzzer's seeds mean, so we did not run that seed again.

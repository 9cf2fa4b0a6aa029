# Under six nodes, ordinary faults can need `force-quorum` (open)

## How it showed

[The table of waits](../voter-recovery.md#what-it-costs) listed these as the price of a rule. A review of the promises counted them as breaches, since a majority of the voters runs.

## Cause

A voter that has lost its host's memory must hear so many whole logs that one is in every majority, its own not counted. A bare majority of three or five has one too few.

## Why it stays open

Take voters A, B and C, and two runs that are the same up to a moment *t*, when B is cut off.

1. A and C commit an entry. Both lose power. A returns with its drive as of *t*, and C stays off.
2. A and C lose power at *t*. A returns whole, and C stays off.

A and B have the same drives and memory in both. The first run has one old drive, which must undo nothing, so A waits in both. Five voters have two in the place of B, and two in that of C.
If C returns with no log, the first run has lost the entry, and going on would undo it with no sign. A voter that stopped before it had ever saved a log looks just like that.
So does a corrupt log that alone [had the last entry](corrupt-log-just-after-an-event.md#what-remains).

[Attestation](../voter-recovery.md#why-attestation-went) was built to spare some of these waits, and began a second history.

## Test

`three_nodes_need_no_operator_after_a_blackout_from_which_one_never_returns`, `five_nodes_need_no_operator_if_one_zone_reboots_while_another_is_off` and `three_nodes_need_no_operator_if_one_loses_power_while_another_has_no_log` are expected to fail.

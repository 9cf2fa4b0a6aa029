# `--wait` reports success when the work has become impossible

## How it showed

A node died during `replace-drive --wait`, which printed "n2 is rebuilt". A zone went `Out` during `drain --wait`, which exited 0 while the node had all its slots.
Found by the outside check of cdf07e0.

## Cause

The commands waited for signs of work to vanish. Only running nodes count as rebuilding, and a slot with no target does not count as moving.

## Fix

They wait for the goal: the node is whole or empty, no copy is left to rebuild or verify, and no node that is out has slots. They fail, with the reason, if the node is out, a slot is lost or too few zones are left.

## Cost

None.

## Test

`a_drain_that_has_become_impossible_fails`, `a_rebuild_is_not_called_finished_because_its_node_has_stopped`

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

# A roll waited for a node that was removed during its reboot

## How it showed

Found by a trial of the operator's tools, on real processes. A node was being removed, and its last slots moved while it rebooted. It could not come back, so the roll waited for its whole `--timeout`, and failed.

## Cause

Only a resumed roll left such a node out of its wave.

## Fix

A running roll leaves out a node that is `Out` and removed. The next wave still waits for three copies of everything.

## Cost

None.

## Test

*cluster* `a_running_roll_does_not_wait_for_a_node_that_is_removed_during_its_reboot`

## Attack

A second trial got no wrong answer from three rolls with a removal.

# `scrub` finds no damage if the node restarts

## How it showed

A node with 32 damaged blocks was restarted during `paddock scrub`. The command said "checked 0 B on 1 node, and found no damage", and exited 0. Found by the trial of the operator's tools.

## Cause

The command asked until no scrub was running, and a new process answered with empty counts. A pass in the background reset the counts too.
And a read was not counted if it failed, as it does for corrupt stamps, or if it ended between two rejoins.

## Fix

The answer says whether this process was asked for a scrub, and the command fails with `scrub_interrupted` if not. Only a pass that an operator asked for is counted.
Every read counts, and one that fails counts as a damaged block, so the command waits for the rebuild.

## Cost

The operator must scrub again after a restart. `GET /self/scrub` has the new field `requested`, and no longer shows the passes in the background. The metrics still do.

## Test

`scrub_gives_no_all_clear_for_a_node_that_restarts_before_it_has_ended`, `a_scrub_that_finds_corrupt_stamps_reports_damage`, `the_result_of_an_operator_s_scrub_outlasts_the_passes_in_the_background`

## Attack

On real processes, a trial paused, cut off and killed a node with 32 rotten blocks during its scrub. The first two runs repaired all 32, and the third failed as it should. Rotten stamps counted as damage, and disks and snapshots that came and went did not.
But at 6634b685 a second scrub of the same node reset the first one's counts, so both said that they had found no damage, although it had been found and repaired. The trial reported that.

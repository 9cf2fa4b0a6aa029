# `upgrade --without` vouched for a node that had been restored

## How it showed

A second reader of the upgrade found it, and it was kept as a stated limit. A node that was restored from a copy, and given `--without` as the manual says for all others, got a voter's note. It could then vote at once with a log from before its last votes.

## Cause

The option was taken for the operator's word on this node's log, whatever else could be seen.

## Fix

The command looks for two signs, and vouches only if it finds neither. The node then catches up before it votes, as any with an old drive does.

- Another node has switched, and this one has no record of having prepared. Nobody switches before all have prepared, so the copy is from before that. A file in the data folder keeps this for repeats of the command.
- Another voter accepts connections. A copy from the middle of the upgrade has no sign in its files, but a node can have voted only if others have run.

An independent check of this file found that a voter whose host was silent counted as stopped. The first cure vouched for nothing then, and still succeeded. A test of that left three nodes without a quorum after an outage of two seconds. The command now fails, and can be repeated.
A further test found that it then also failed for the silence of the very node that `--without` names, if that had died after the switch. That silence is now expected.

## Cost

A host that reboots before its first start, while another voter runs already, is no longer vouched for. If the cluster needs its vote, that takes `force-quorum`. The command waits up to two seconds for each voter that does not answer.

## What remains

The copy is from after the node had prepared, and every other voter is stopped. The node's files are then those of a host that has rebooted before its first start, which must be vouched for, and no process runs that could tell the two apart.
An older copy that is prepared again before it gets the others' summaries comes to the same.

## Tests

`a_node_that_is_restored_from_before_the_upgrade_is_not_vouched_for`, and `a_node_that_is_restored_from_the_middle_of_the_upgrade_is_not_vouched_for`, whose last step is expected to fail.

# `upgrade --without` vouched for a node that had been restored

## How it showed

A second reader of the upgrade found it, and it was kept as a stated limit. A node that was restored from a copy, and given `--without` as the manual says for all others, got a voter's note. It could then vote at once with a log from before its last votes.

## Cause

The option was taken for the operator's word on this node's log, whatever else could be seen.

## Fix

The option now vouches only for the nodes that it names: they have no later entries. The note lists them, and no longer lets its node vote. The voter makes a survey, for which all voters that were not named will do,
as long as no log has an entry from after the upgrade. Otherwise it needs the usual replies, as any voter with an old drive does.

A node that has no record of having prepared, although another has switched, is a copy from before the upgrade. It gets no note at all.

## What was tried before

The command dialed the other voters, and vouched only if none ran. That missed every voter that had run and was stopped, although its drive could tell.
It also needed three corrections: a silent host counted as stopped, then made the command succeed without vouching, and then made it fail for the very node that was named. The dials are gone.

## Cost

The first start after such an upgrade can need every voter that was not named.

## What remains

The restored node and a named one have committed entries, and no other voter has got any entry since the upgrade. For that, those two must have done without the others.
The operator has then named the only node with a current log. The remaining drives are just what they would be if that node had died before its first start, which is the case that the option exists for.
That is [the proof for a forced quorum](two-old-voters-undo-events.md#what-remains), and the same known issue.

## Tests

`a_node_that_is_restored_from_before_the_upgrade_is_not_vouched_for`, `a_node_that_is_restored_from_the_middle_of_the_upgrade_is_not_vouched_for` and `an_upgrade_s_note_counts_only_while_no_voter_has_a_later_entry`.

# A command took effect twice, or long after it had failed

## How it showed

A node was cut off after it had proposed a roll-back. The client repeated it elsewhere, or gave up. When the cut healed, the node proposed it
again, and it discarded what a VM had written since.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

A node repeated a proposal for ever, only 4,096 outcomes were remembered, and a command named no state.

## Fix

[The command rule](../../docs/design.md#the-command-rule). A command names the position that its caller saw. The client fetches that position, and not the node, because a
request can also wait in a paused node's socket. The remembered commands are complete back to a known position, and an older command is refused, as is
one from before a forced quorum. So they also tell which commands have overtaken a late one. A disk records when a client last came and went.

Any change of a disk's ownership would have been a simpler test, but a gateway could then keep its disk by listing the same clients again and again.
A node withdraws a proposal that nobody waits for. A change that gets no answer says that its outcome is unknown.

## Cost

Each command takes one more barrier: with the check for revoked nodes, the median of 100 roll-backs on a busy machine went from 25 ms to 35 ms, the latter in a test build. A command is refused if more than 4,096 others pass it, as they may while an operator sits at its prompt, or if over four batches of
1,000 disks are under way at once. A roll-back or removal is refused if the last client closes after it was given. Of two changes to one setting that cross, one is refused.
The encodings of commands, disks and the state have changed.

Every process compares a command with those that have passed it, and does so again when it replays its log. That made a batch of new disks quadratic: over half of a starting node's processor time, with 20,000 disks.
Creating a disk and taking a snapshot, which nothing voids, now skip the comparison. They still take effect at most once: `a_disk_or_snapshot_that_was_removed_is_not_made_again_by_a_repeat`.
`the_comparison_is_skipped_only_for_commands_that_it_could_never_concern` tries every pair of kinds.

## Test

`core/membership/tests/late_commands.rs`, `a_roll_back_that_reaches_a_node_late_spares_what_was_written_since` and
`a_change_that_gets_no_answer_says_that_its_outcome_is_unknown`. `a_proposal_that_was_withdrawn_during_a_partition_is_not_sent_again_when_it_heals` checks the withdrawal. The simulator delays and repeats commands, and checks whom they hit.

## Attack

Every command was read against the tables of what voids it, with the rules for holds, bars, migrations and copies. No late command was found that loses a write. Two faults
[in revocations](revocation-is-kept-out-or-comes-late.md) were found and fixed, and [a gateway can keep its eviction out of date](gateway-keeps-its-eviction-out-of-date.md). The guard that withdraws a
proposal when its caller hangs up is checked by `an_event_is_withdrawn_when_the_last_of_its_callers_stops_waiting`.

Skipping the comparison was checked by reading only: no case of `voids` has the creation of a disk or a snapshot as its late command.

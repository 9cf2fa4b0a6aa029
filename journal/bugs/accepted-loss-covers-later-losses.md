# After `accept-loss`, a further loss was accepted silently, even that of the last whole copy

## How it showed

Two replicas were gone, and the operator accepted that. The third went out before it had been copied. The new replicas rebuilt from each other, and the third deleted its
copy when it returned. The disk read as zeroes, with no exception in status. A write on two replicas that were wiped again was lost in the same way.
Found by the outside check of cdf07e0.

## Cause

The acceptance was a mark on the slot that let a rebuild skip every replica that is `Out`. Only the loss of a trusted copy removed it. The command named slots, and
not what was missing in them, so one that arrived late also covered whatever had been lost since.

## Fix

The mark goes when any replica loses data or goes `Out`. The command carries a fingerprint of the loss that was shown, and is refused if that has changed.
A sibling: a replica that was given up, and that no node could replace, brought its writes back under the readers of snapshots. It now gets a new assignment, and returns empty.
A late report of a rebuild could vouch for such an empty copy, so a report now names the epoch as of which it speaks.

## Cost

The operator may be asked twice. The event `Rebuilt`, the command and `POST /loss/accept` have new shapes.

## Test

`a_last_copy_that_goes_out_after_an_accepted_loss_needs_a_new_acceptance`, `a_write_that_is_lost_after_an_accepted_loss_needs_a_new_acceptance`, the other stories in `accepted_losses.rs`, and `core/membership/tests/loss.rs`. The simulated operator now accepts losses during the faults too, and a write that a
replica in reach still has is no longer forgiven.

## Attack

The code was read for sessions and reports that outlast a withdrawn acceptance, for a second acceptance, and for an emptied replica that serves its old data. That found no lost write.
It found two gaps, which are closed. A late report of *stamps* could still vouch for an emptied copy, so `RebuiltStamps` names its epoch too
(`a_late_report_of_stamps_does_not_vouch_for_a_copy_that_was_given_up`). And a named node that stopped after the plan was shown was removed unannounced
(`an_acceptance_removes_no_named_node_that_was_running_when_it_was_shown`). The outside reproduction kept the last copy in six runs of six.

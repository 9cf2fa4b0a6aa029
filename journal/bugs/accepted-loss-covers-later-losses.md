# After `accept-loss`, a further loss was accepted silently, even that of the last whole copy

## How it showed

Two replicas were gone, and the operator accepted that. The third went out before it had been copied. The new replicas rebuilt from each other, and the third deleted its
copy when it returned. The disk read as zeroes, with no exception in status. A write on two replicas that were wiped again was lost in the same way.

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

The stories in `accepted_losses.rs`, and `core/membership/tests/loss.rs`. The simulated operator now accepts losses during the faults too, and a write that a
replica in reach still has is no longer forgiven.

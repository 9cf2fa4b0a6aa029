# An exclusion ruled out the last copy of an acknowledged write

## How it showed

In a story. A and C acknowledged a write. C left and was [excluded](../exclusions.md). In a blackout A's drive went back to before the write, and B's to before it had been given it.
C returned with the write, and a read returned the older data. The same happened if A was wiped instead, and the operator gave it up as a verifier.
Found by an attack on [another fix](giving-up-a-verifier-ends-an-exclusion.md).

## Cause

An exclusion counts on the other two replicas being complete. An unverified drive makes up for what it has lost from its verifiers, but takes nothing from an excluded one. So the two old drives verified each other.

## Fix

- While a replica is absent, the others answer a consistency check only once their stores have recorded its departure. An unproven drive without that record has therefore gone back, and is untrusted in the disk's slots.
  A drive with the record has every write that it shared with the excluded replica.
- If a slot is lost, and no replica but the excluded one is both trusted and verified, its data counts as lost. `accept-loss` then cuts the clients off and ends the exclusion, so the last copy counts.

The drive that shared the write either still has it, or is known to have lost it. In the second case it is rebuilt from the third replica only if that is verified.

Logging the watermarks with the exclusion, as [a reconciliation does](inspection-outranks-an-acknowledged-write.md), was rejected: they would come from a gateway, which could make any node pass for reverted.

## Cost

An epoch for each exclusion in the state. A check beside an absent replica waits for one commit after any node has left or rejoined, and so for space if a file system is full.
In the second case above, `accept-loss` now cuts clients off even if the unverified drive was intact. It does so for every disk of the slot, also for those without an exclusion.

That breaks V6, and [a check with real processes](../promise-checks.md#at-81323db-before-the-last-fixes) has met it. No rule can spare the guest, unless it hides a write that a drive still has. Take two runs, in both of which C is excluded,
A is wiped, B loses power, and only C then has a certain write. In the first, that write is an orphan, B is intact, and the guest has read the older data. In the second, A and C acknowledged it, and B has gone back to before the check.
The drives and the log are the same, and the guest's gateway may have restarted. A guest that goes on needs the older data in the first, and C's in the second.

## Test

*sim* `a_write_that_only_the_excluded_replica_still_has_is_not_ruled_out`, with two mutants, and `a_replica_that_cannot_record_a_departure_takes_part_in_no_exclusion`, with one.
`an_exclusion_outlasts_a_blackout_that_follows_it_at_once` shows that intact drives need no operator.
`one_dead_drive_beside_an_unverified_and_an_excluded_replica_cuts_no_guest_off` shows the cost, and is expected to fail.

## Attack

Two stories broke the fix, and both faults are fixed. [A forced quorum turned the check off](forced-quorum-hides-a-drive-from-before-an-exclusion.md), and [a hostile gateway could aim it at intact drives](unchecked-exclusion-distrusts-intact-drives.md).

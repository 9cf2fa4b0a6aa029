# A new node that learns of its own join from a snapshot is never made a voter

## How it showed

In seed 210008961, at f8fac4f2, three nodes joined a founder whose log was short. None of them ever became a voter, so the founder put off every new disk for good.

## Cause

A node has recovered once it installs a proposal of its own, and for a new node that is its join. These nodes skipped that entry with a snapshot. The leader had logged their boots for them, so they had nothing else to propose, and only voters proposed a barrier.

## Fix

A node that has joined and has not recovered proposes a barrier.

## Cost

One more event in that case.

## Test

`a_new_node_becomes_a_voter_although_it_learns_of_its_own_join_from_a_snapshot`

**That story passes without the fix too,** so it does not stage the seed's case yet. The cause was read from the seed's trace and the code.

## What remains

**The seed still fails** at f8fac4f2 with this fix applied, and its log has no barrier. So the bug is open, and the cause above is not the whole of it.
In stories, a node that skips its join repeats that proposal, and recovers by the repeat. In the seed no repeat is ordered either.

The likely cause, by reading: after a snapshot a process [sends only eight proposals](proposals-keep-a-node-loading-snapshots.md) until it sees one in the log. The seed's nodes have many creations of disks open, which the founder puts off until it has more voters.
The barrier waits behind those. The expected failure `no_barrier_waits_after_a_snapshot_behind_new_disks_that_a_founder_puts_off` shows that much in the proposer alone. No fix was tried, since the code was about to be frozen.

## Attack

The seed was replayed, as above. By reading, the fix does no harm: the barrier still follows the proposals that revoke a predecessor and log the boot, so no node votes any sooner than the rule allows.

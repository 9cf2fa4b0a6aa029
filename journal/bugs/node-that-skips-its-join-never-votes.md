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

**That story passes without the fix too,** so it does not stage the seed's case yet. The cause was read from the seed's trace and the code, and the seed has not been replayed with the fix.

## Attack

By reading only, and nothing was found. The barrier still follows the proposals that revoke a predecessor and log the boot, so no node votes any sooner than the rule allows.

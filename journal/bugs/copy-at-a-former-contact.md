# A copy at an address that the cluster had left took its original's place

## How it showed

We moved `n1` as the manual said, and started a copy of `n2` at the address that had become free, with only copies as its contacts. The original had all its nodes and a quorum.
Within a second the log had `n2` at the copy's address, and the true `n2` had stopped with "another host or process has taken this node's name".

## Cause

[The address rule](../address-rule.md) takes a node's `contacts` for the operator's word that nodes have moved there, under any name. But `join` writes them too, and nothing updates them. A retired host is a likely place for a rehearsal.

## Options

| Option | Why not |
| --- | --- |
| Record former addresses in the state, and never believe those | A cluster could not move back to its first site, and would have no quorum to say so. |
| Believe contacts only without a quorum | When all nodes move, each that starts after the first voters would need a command. |
| Call the recorded address back | It misses a true node that reboots, and every move would wait for a time-out. |
| **With a quorum, no contact moves a node that has dialed from its recorded address since this process read its contacts** | Chosen, and the only one built. It cannot keep a cluster down: with a quorum, `paddock node address` works. |

## What remains

A node without a quorum, or one that has just started while the true node is down, is in the same state as one whose operator has listed a new address and restarted it.
Only a separate setting for moves would tell the two apart. We did not add that, since it would change the steps that a move of most voters has today.

## Test

`a_copy_at_an_address_that_is_still_a_contact_does_not_take_its_original_s_place`.

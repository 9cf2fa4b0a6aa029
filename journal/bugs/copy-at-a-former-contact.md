# A copy at an address that the cluster had left takes its original's place

## How it showed

We moved `n1` as the manual said, and started a copy of `n2` at the address that had become free, with only copies as its contacts. The original had all its nodes and a quorum.
Within a second the log had `n2` at the copy's address, and the true `n2` had stopped with "another host or process has taken this node's name".

## Cause

[The address rule](../address-rule.md) takes a node's `contacts` for the operator's word that nodes have moved there, under any name. But `join` writes them too, and nothing updates them. A retired host is a likely place for a rehearsal.

Release 0.3.0 believed such a copy at any address, so this is what the rule has left over. It is still open.

## Options

| Option | Verdict |
| --- | --- |
| With a quorum, let no contact move a node that has dialed from its recorded address since this process started | Tried, in "Try letting no contact move a node that is heard at its recorded address". Its test passed, but the run above still failed. We guess that the true node had only answered on links that the other had dialed. Counting those would not be enough: each node is without a quorum when it starts, so a copy that stays would get in at the next reboot. |
| Record freed addresses in the state, and believe no contact at those | Not built. It covers reboots. But most voters could then not move back to their first site, and would have no quorum to say so. |
| Believe a contact only if the receiver has moved itself, or one of the dialer's contacts is a recorded address | Not built, and the most promising. It needs no state and no clock, and a rehearsal lists only copies. Nodes that move would have to list one that stays, which the manual has never asked for. |
| A setting of its own for moves | Not built. It is exact, and changes the steps of every move of most voters. |

The manual now says to take a freed address out of `contacts`.

## Test

`a_copy_at_an_address_that_is_still_a_contact_does_not_take_its_original_s_place` is an expected failure.

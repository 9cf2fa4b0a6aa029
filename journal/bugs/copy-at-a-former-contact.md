# A copy at an address that the cluster had left takes its original's place

## How it showed

We moved `n1` as the manual said, and started a copy of `n2` at the address that had become free, with only copies as its contacts. The original had all its nodes and a quorum.
Within a second the log had `n2` at the copy's address, and the true `n2` had stopped with "another host or process has taken this node's name".

## Cause

[The address rule](../address-rule.md) takes a node's `contacts` for the operator's word that nodes have moved there, under any name. But `join` writes them too, and nothing updates them. A retired host is a likely place for a rehearsal.

Release 0.3.0 believed such a copy at any address, so this is what the rule has left over.

## Options

| Option | Verdict |
| --- | --- |
| With a quorum, let no contact move a node that has dialed from its recorded address since this process started | Tried, in "Try letting no contact move a node that is heard at its recorded address". Its test passed, but the run above still failed. We guess that the true node had only answered on links that the other had dialed. Counting those would not be enough: each node is without a quorum when it starts, so a copy that stays would get in at the next reboot. |
| Record freed addresses in the state, and believe no contact at those | Not built. It covers reboots. But a gateway that starts and a wiped node have no state, it would wait for format 4, and most voters could not move back to their first site. |
| Believe a contact only if the receiver has moved itself, or one of the dialer's contacts is a recorded address | Not built. It needs no state and no clock. But it judges only the links that the copy dials, and a host also dials its contacts, and believes whoever answers. |
| A setting of its own for moves | Not built. It is exact, and changes the steps of every move of most voters. |
| **Each host remembers which of its contacts the cluster has left** | Chosen. |

## Fix

The daemon follows the log, and keeps what it last saw of each contact in a file beside the credential. The process neither dials an address that the log has given up, nor takes it for the operator's word.
Only an address that the log once had can become a former one, so the new addresses of a move count until the nodes arrive. A view that is older than the record changes nothing, or a voter that lost the end of its log would shut out a node that has just moved.

Three cases needed more:

- **Release 0.3.0 kept no record.** A host without the file gives up every contact that the log lacks once it has joined, unless it has moved itself.
- **A copy inherits the file.** Our first version left the copies of the run above without a quorum, since they ignored the address that one of them had got. A restore at an earlier site would have failed likewise. So the record does not count while a node lists its own address, and the log does not have that yet.
- **The address of a dead node is still on record,** and a contact. A copy of another node there would have moved that node. It now has to list its own recorded address too, as nodes that exchange addresses do and a rehearsal must not.

## What remains

A host that was off when an address was freed has the same log, file and configuration as one whose cluster still has a node there, which it must believe after a blackout. So it believes a copy there until it has caught up.
Likewise every host dials the address of a node that is still on record. Both are the address rule's own limit: a node is whoever answers at its recorded address.

## Test

`a_copy_at_an_address_that_is_still_a_contact_does_not_take_its_original_s_place` and `a_wiped_node_does_not_join_a_copy_at_a_contact_that_the_cluster_has_left` run real processes, and both failed with the earlier program.
The second is the half that we had overlooked. No test has a host without the file beside a contact that is stale already.

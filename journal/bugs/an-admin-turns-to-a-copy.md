# An admin of the original turned to a rehearsal's copy

A tester who attacked d6a49751 found two ways. In both, `disk create` succeeded in the copy.

**Cured: after a rehearsal.** An `admin.toml` was used with a copy, and was then pointed at a node of the original that had not been copied, and was down. The copy names that node among its voters, so the contact did not count as new, and the admin kept the copy's addresses.
Now a file counts only while the host keeps one of the contacts that the file came from. The cost: a host whose contacts are all replaced depends on the new ones until one has answered, even if it had learned of them.
`learned_addresses_last_until_the_host_is_given_a_contact_that_is_new_to_them` has the case.

**Cured later: a retired address.** The original's `admin.toml` still lists an address that a node has left, and a copy runs there. A configured node chooses the history, so the copy is believed, and replaces `admin.nodes`. Release 0.4.0 does the same.
`an_admin_does_not_turn_to_a_copy_at_a_contact_that_the_cluster_has_left` shows it. We first weighed two cures, and built neither:

- Show the anchor to configured nodes too. Then an unchanged `admin.toml` could not reach a cluster that was restored or forced without its last move.
- Note which contacts the cluster has left, as nodes and gateways do. An admin sees only the voters' addresses, and may list host names, a tunnel or a node that does not vote. So it must first learn which node answers at each contact, and keep that in `admin.nodes`.

The cure that was built needs neither. A copy has moved the node at that address, in a change that the admin has not seen. So from format 5 a node's record says after which change it got its address, and an admin shows configured nodes the anchor that it remembers.
A node that was placed later refuses. The admin then asks the voters that it remembers, which tell it of a true move. A node that has never moved serves as before, so a cluster that was forced without its last move stays in reach. Host names and tunnels need no care, since the node judges itself.

The cost: an admin that reaches only one node, as through a tunnel, must delete `admin.nodes` once that node has moved. The refusal says so. An admin that cannot keep that file remembers nothing, and still believes whoever answers.

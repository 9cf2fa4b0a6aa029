# An admin of the original turned to a rehearsal's copy

A tester who attacked d6a49751 found two ways. In both, `disk create` succeeded in the copy.

**Cured: after a rehearsal.** An `admin.toml` was used with a copy, and was then pointed at a node of the original that had not been copied, and was down. The copy names that node among its voters, so the contact did not count as new, and the admin kept the copy's addresses.
Now a file counts only while the host keeps one of the contacts that the file came from. The cost: a host whose contacts are all replaced depends on the new ones until one has answered, even if it had learned of them.
`learned_addresses_last_until_the_host_is_given_a_contact_that_is_new_to_them` has the case.

**Open: a retired address.** The original's `admin.toml` still lists an address that a node has left, and a copy runs there. A configured node chooses the history, so the copy is believed, and replaces `admin.nodes`. Release 0.4.0 does the same.
`an_admin_does_not_turn_to_a_copy_at_a_contact_that_the_cluster_has_left` shows it. We weighed two cures, and built neither:

- Show the anchor to configured nodes too. Then an unchanged `admin.toml` could not reach a cluster that was restored or forced without its last move.
- Note which contacts the cluster has left, as nodes and gateways do. An admin sees only the voters' addresses, and may list host names, a tunnel or a node that does not vote. So it must first learn which node answers at each contact, and keep that in `admin.nodes`. This is the one to try.

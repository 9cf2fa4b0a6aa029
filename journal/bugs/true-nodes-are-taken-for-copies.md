# Three kinds of true node are taken for copies

Outside testing found all three, by following the manual. The first and the last came with release 0.4.0.

| How it showed | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| Two of three voters were replaced at new addresses. After `force-quorum`, 15 of 20 clusters had no quorum for good. | A new host won the election. The survivor then dropped its messages, for showing a later era from an address that the log lacked. | A successor that was joined to this cluster may show a later era. | `two_new_hosts_and_a_survivor_form_a_quorum_whichever_of_them_the_command_reaches` |
| All voters were replaced at new addresses, and never elected a leader. | No new host knew another's address. | A moved node names its address, and those that hear it tell the other moved voters. That needs format 4. | `new_hosts_at_new_addresses_replace_any_majority_of_the_voters` |
| A node with an empty data folder never rejoined, once a node had moved and its contacts were gone. | It could not tell the nodes that dialed it from a copy, and only the first node kept the voters' addresses. | Every node keeps them. | `a_wiped_node_rejoins_although_its_only_contact_has_moved` |

[The contacts choose the history](../learned-addresses.md) has the design and its cost.

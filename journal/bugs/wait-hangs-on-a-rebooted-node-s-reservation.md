# `wait` hung on a rebooted node's reservation

The quick month hung on 15 nodes. A join during a wave gave slots to reserved nodes, and no move opened into a reserved node. So `paddock wait` did not return until `maintenance end`, which an operator runs only afterwards.

A reservation now keeps moves out only until the drive has rejoined, just as it asks for stand-ins only until then.
The test is `a_reserved_node_is_given_no_slot_until_it_has_rebooted`.

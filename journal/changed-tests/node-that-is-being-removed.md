# A node that is being removed

| Test | What it assumed | What changed |
| --- | --- | --- |
| `a_node_that_is_being_removed_does_not_exit_under_a_guest_that_it_has_admitted_since` | It was expected to fail, and that the cure would keep the node. | The guest is refused instead, which `a_node_that_is_being_removed_admits_no_new_guest_and_lets_an_earlier_one_reconnect` demands. |

## Review

By an independent reader, who ran nothing. It is stricter than an expected failure. The old story opened the disk as soon as the command was logged, and the new one waits 300 ms for the node to learn of it.
A guest that comes before the node has learnt of it [is still admitted](../bugs/removal-strands-a-node-s-guests.md), and no test shows that now.

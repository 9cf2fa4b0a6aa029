# The month waited for moves that its own reservation barred

In "all at once", `paddock-bench month` waited for the cluster to settle, and then ended the wave's reservation. With 15 nodes it never got that far.
Among fewer than 20 nodes a join also moves slots between the old ones, and by design none moves to a reserved node.

The event now waits for three copies, ends the reservation, and then waits for the cluster to settle. Its faults, its load and its checks are the same.

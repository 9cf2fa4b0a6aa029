# Several copies lie on one host, and status says "three copies"

## How it showed

Three hosts ran three nodes each, with the default zone. Ten of 16 objects had two or three copies on one host, and its crash stalled the disk.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

Each node was a zone of its own by default.

## Fix

A node that names no zone joins the zone of the nodes at its IP address. If the operator names different zones for them, status says `HOST_SPANS_ZONES` and not "three copies".

## Cost

A trial cluster on one IP address must name its zones.

## Test

`the_nodes_of_one_host_share_a_zone_and_status_warns_if_they_are_told_not_to`

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

## Nodes of one host with different addresses

A review of the stated limits listed these. The node that admits a new one now tells it the address and zone of each member, and `join` takes the zone of one whose address is its own host's. It warns if the operator names another.
The list follows the old answer, where an older program reads nothing. A machine's id would not do: cloned VMs share theirs, and every trial on one machine would have one zone.

Status still went by addresses alone, so it did not name such a host if its nodes had joined earlier, were given different zones, or ran in containers.

Each node now logs its kernel's boot id, and status also takes nodes with the same one for one host's. Cloned VMs draw different ids, and most containers show their host's. A node on a loopback address says nothing, since it belongs to a trial.
We thought of having each node list the members whose addresses are its own host's. That misses containers, and must be redone at every join.

It costs one small event at each start of a node, and needs format 3. A trial in containers now gets the warning, which is true.
`as_root_the_nodes_of_one_host_share_a_zone_although_each_has_an_address_of_its_own` shows both fixes. Its last step was an expected failure until this one.

LXC and systemd-nspawn mount an id of their own over the kernel's. We had claimed that they could not be told, and an independent review refuted that. Such a node now logs the moment of the boot, which is the difference of two of the kernel's clocks.
Whole seconds would join hosts that boot together after a blackout, so it is exact to 0.1 ms. It misses containers with a clock of their own, a step of the time between two nodes' starts, and a moment on the edge between two such values.
`as_root_status_names_nodes_of_one_host_that_each_see_a_boot_id_of_their_own` was an expected failure until then.

## Virtual machines

VMs of one physical host cannot be told. Their nodes see just what they would see on two hosts. But a node can tell that it is virtual, and so that its default zone is a guess. The quick start on three imitated VMs said "three copies", with no warning.

| Default for a virtual node | Result |
| --- | --- |
| All share one zone, or each must name one. | Safe, but the quick start fails on VMs, where most people try it. |
| A zone of its own, with a warning. | A large cluster would put two copies on one host although others had room. |
| A zone of its own until the cluster has three, and then it must name one. | Chosen. With three zones every slot uses all of them, so naming them could not place a copy better. |

Status warns with `ZONES_ASSUMED` while a virtual node has its default zone, and so does not say "three copies". A host's name stays the operator's word, as in Ceph, so a wrong one is still silent. So is a hypervisor that hides every sign of itself.

The same trial showed a VM without a hardware clock running unguarded against reverts, with nothing said. Status now names it in `REVERTS_UNGUARDED`. That is no warning, since some hypervisors offer no such clock.

`as_root_virtual_machines_that_name_no_zone_are_not_said_to_have_three_copies_and_a_fourth_is_refused` shows all three.

## Refusals in place of warnings

A review of the known issues noted that two cases which a node can see only gave a warning: a virtual node without a zone among the first three, and a second zone on a host that has a node. `init` and `join` now refuse both, and the quick start names its zones.
The table above was right that names could not place a copy better among three zones. But an operator who must name the physical host finds out that there is only one.

`node zone` could make the second case too. A refusal there would leave no way to move a host with two nodes, since the command takes one. So from format 5 the nodes of one host that share a zone change it together. A host that spans zones can still be mended node by node.

The cost is one option in a virtual machine. A trial in containers of one kernel now moves a whole zone at each `node zone`.

What remains is the operator's word. Take two virtual machines with two zones, once on one physical host and once on two. Each node reads the same bytes in both runs, and the second run must be accepted.
A node also cannot see at its `join` that another container shares its kernel, or that a second node of its host is joining at that moment. Status then warns, once both run.

Tests: `as_root_a_virtual_machine_must_name_its_zone_and_status_names_one_that_an_earlier_release_let_in`, `as_root_the_nodes_of_one_host_share_a_zone_although_each_has_an_address_of_its_own`, `the_nodes_of_one_host_change_their_zone_together`.

# Zones of virtual machines

`init` and `join` now [refuse what they only warned of](../bugs/three-copies-on-one-host.md#refusals-in-place-of-warnings).

| Test | Change |
| --- | --- |
| `as_root_virtual_machines_that_name_no_zone_are_not_said_to_have_three_copies_and_a_fourth_is_refused` | Replaced by `as_root_a_virtual_machine_must_name_its_zone_and_status_names_one_that_an_earlier_release_let_in`, which demands the refusal from the first node on. |
| `as_root_the_nodes_of_one_host_share_a_zone_although_each_has_an_address_of_its_own` | It demands a refusal where it demanded a warning. |
| `as_root_status_names_nodes_of_one_host_that_each_see_a_boot_id_of_their_own` | Its nodes now have addresses as containers do, since `join` would refuse them otherwise. |
| The tests of the package | They name zones, since their hosts are containers. |

The first two lost assertions on the way, as [a review](review-after-5afeaddb.md) found. The first has three nodes again, and demands that status does not say "three copies". The third now checks the names in `HOST_SPANS_ZONES`, and its end after `node zone`.

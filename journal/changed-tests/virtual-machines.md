# Zones of virtual machines

`as_root_status_names_nodes_of_one_host_that_each_see_a_boot_id_and_an_uptime_of_their_own` was an expected failure. It gave the VMs of one host different zones by hand, which nothing can notice.
`as_root_virtual_machines_that_name_no_zone_are_not_said_to_have_three_copies_and_a_fourth_is_refused` replaces it, with the default zones that users would have.

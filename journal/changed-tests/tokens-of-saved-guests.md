# Tests that let `qemu-io` stand for a guest

A token that only a tool has used no longer admits a saved guest. These tests now open it with a process named `qemu-kvm`, and assert what they did before:

- `a_token_s_hypervisor_that_is_killed_has_lost_nothing_and_leaves_no_place_for_a_replaced_guest`
- `the_rightful_guest_of_a_disk_whose_migration_was_cancelled_is_restored`

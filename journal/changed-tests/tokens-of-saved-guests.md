# Tests that let `qemu-io` stand for a guest

A token that only a tool has used no longer admits a saved guest. These tests now open it with a process named `qemu-kvm`, and assert what they did before:

- `a_token_s_hypervisor_that_is_killed_has_lost_nothing_and_leaves_no_place_for_a_replaced_guest`
- `the_rightful_guest_of_a_disk_whose_migration_was_cancelled_is_restored`

## Review

One who did not write the change has compared both with the earlier tests, and found them as strict. No assertion changed. What a tool's use of a token now does is asserted by `a_token_restores_a_guest_only_while_a_hypervisor_is_its_latest_client`.

# A copy at a former contact

`a_copy_at_an_address_that_is_still_a_contact_does_not_take_its_original_s_place` was an expected failure among the tests of `core/consensus`. [The cure](../bugs/copy-at-a-former-contact.md) is in the daemon, so a test of the same name now runs real processes.

The old test listed an address that the cluster had never had. That is how an operator announces a move, and is still believed. The new test frees the address by a real move, as in the run that found the bug, and restarts the nodes beside the copy.

## Review

One who did not write the change has compared both tests. The new one is as strict for an address that the cluster has left: it demands that the copy is heard and ignored, and that the original keeps its address.
It does not cover the old test's own case, a contact that the cluster has never had. A copy there is still believed, and no test shows that now.

`a_quorum_is_forced_only_if_every_running_voter_has_shown_that_it_is_later_than_release_0_3_0` became `no_quorum_is_forced_beside_a_voter_of_release_0_3_0` within this change. A voter that cannot be asked now causes only a warning, which is a known issue.

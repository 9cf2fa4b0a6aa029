# A copy at a former contact

`a_copy_at_an_address_that_is_still_a_contact_does_not_take_its_original_s_place` was an expected failure among the tests of `core/consensus`. [The cure](../bugs/copy-at-a-former-contact.md) is in the daemon, so a test of the same name now runs real processes.

The old test listed an address that the cluster had never had. That is how an operator announces a move, and is still believed. The new test frees the address by a real move, as in the run that found the bug, and restarts the nodes beside the copy.

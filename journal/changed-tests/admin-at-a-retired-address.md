# An admin at a retired address

`an_admin_does_not_turn_to_a_copy_at_a_contact_that_the_cluster_has_left` is no longer an expected failure. It now demands the refusal, and follows its advice.

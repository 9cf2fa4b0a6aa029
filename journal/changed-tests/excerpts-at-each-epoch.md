# Tests that changed when slots began to travel as patches

`a_host_s_excerpt_does_not_grow_with_the_size_of_disks_that_it_has_not_opened` was an expected failure. It demanded one cure, which is to leave out the slots of unopened disks, and that cure does nothing for open ones. An excerpt still has all those slots, but an epoch no longer sends them. Two tests replace it, which run a gateway and count what it gets for an epoch: `an_epoch_that_changes_some_slots_of_large_disks_sends_only_those` and `a_node_s_unproven_rejoin_sends_none_of_its_slots`.

`a_gateway_with_forty_thousand_disks_gets_its_excerpt` is gone, since `a_gateway_with_seventy_thousand_disks_gets_its_excerpt` now passes, and differs only in its number.

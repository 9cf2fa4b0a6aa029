# A keeper without systemd

`a_guest_has_all_that_it_has_read_although_its_keeper_and_its_gateway_are_killed` now gives its keeper `--without-systemd`, which must no longer make a difference.

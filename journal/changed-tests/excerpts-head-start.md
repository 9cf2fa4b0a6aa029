# A head start for excerpts

`plans_wait_until_the_last_excerpt_has_left_but_not_for_ever` came with an attempt to hold the leader's plans back until a new epoch's excerpts had left. That gained nothing, so d5111491 removed it with its test. Nothing replaces the test.

# Moves filled a node beyond 90%

## How it showed

Where slots differed much in size, the moves that replaced a dead node filled its neighbour, and guests then got `ENOSPC` while another node rebooted.
Found by the outside check of cdf07e0.

## Cause

Only the balancer kept to the 90%. It takes every slot to have the mean size, and a move stops counting before its node's report includes it.
Nothing called an open move off.

## Fix

The store, which knows its level exactly, refuses a backfill's write at 90% of any of its four limits. The node then names the slot in its heartbeats.
The balancer calls that move off, which frees what was fetched, puts the slot behind the others, and opens no move into the node while it names a slot.
Status shows `RECOVERY_HELD`. The node stops naming the slot when it has an eighth more room than the move had, or after a pause that doubles from 20 s
to 640 s. The pause cannot be endless, because the node cannot see a slot shrink. Since the node keeps this state, a new leader loses nothing.

## Cost

A field in the heartbeat. A slot that does not fit is copied in part, in vain, once for each pause. What guests write to a moving slot, read repairs included, is not held to the 90%.

## Test

`moves_fill_no_node_beyond_nine_tenths_although_one_slot_is_larger_than_the_mean`, `a_move_that_does_not_fit_is_called_off_and_seldom_repeated_and_status_says_so`
and `a_move_that_did_not_fit_is_made_once_its_slot_has_shrunk`.

## Attack

One bug was found and fixed: [moves that fit only one at a time were all called off](moves-that-fit-one-at-a-time-are-all-called-off.md). The rest was read, with no finding.
A gateway that claims a backfill's access only gets less space. A backfill replaces a catch-up or a rebuild of its slot, so a restart does not get round the 90%.
A slot still stays where it is while its place on the ring is too full, whatever room other nodes have, and status says `RECOVERY_HELD` for as long as the pause lasts.

# After `force-quorum`, a VM reconnected to another disk

## How it showed

It was a stated limit, which a review of the known bugs reopened. A name passed from one disk to another, a VM opened it, and a forced quorum gave both steps up. The VM then reconnected to the name's earlier disk, and could write it.

## Cause

Only the state knew which disk a key had, and that record went with the given-up entries.

## Fix

A gateway notes on its host which disk or snapshot each key has got, and at which entry. It refuses a key whose note names another disk, if that entry is no longer in the history.
The second condition makes an old note harmless, so none has to be removed when its client ends. The host keeps the latest 8,192.

## Cost

The file is written anew after each open, at most ten times a second. No open waits for that, since a host's own drive may hang while its guests are well.

## What remains

A named client that reconnects through another gateway. With its first host dead, no surviving process or drive has seen its name, so it looks like a new client of the name's earlier disk.
Two variants are not covered by that argument, and no cure was tried for them. The first host may still run, and could be asked. And a gateway may be killed before it has saved its note of a process, whose start time would show that it is older than the era.

## Test

*sim* `a_guest_does_not_reconnect_to_another_disk_if_a_swap_of_their_names_was_given_up`, and *cluster* `a_restarted_gateway_keeps_a_client_from_the_disk_to_which_a_forced_quorum_has_given_its_disk_s_name`.
`a_guest_reaches_no_other_disk_through_another_gateway_if_a_swap_of_their_names_was_given_up` is expected to fail.

## Check of the proof

An independent review (model-labelled, by reading) has checked the argument, and it holds for a named client whose first host is dead. It does not cover the two variants that are named above.

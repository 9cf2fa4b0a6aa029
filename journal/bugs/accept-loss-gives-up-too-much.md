# `accept-loss` gave up more than it had to, and status called a wait a loss

## How it showed

A node did not survive a blackout, or came back with an old drive. Status said `DATA_LOST`, although nothing was known to be lost. Going on took two commands, and cut
off the guests. A verifier that had lost some data was not asked for the rest, although it could have the last copy of a write.
The record does not say who found it.

## Cause

A slot that only waited for a verifier was treated like one with too few trusted copies.

## Fix

Such a slot shows as `DRIVES_UNVERIFIED`, which names the verifier. `accept-loss --node` removes that node if it is absent, gives up no other, says what it assumes,
and cuts nobody off. A verifier that has lost data stays a verifier. A rebuild that has only its stamps ends without a verifier that was given up.

## Cost

If the operator vouches for a drive that has in fact gone back, its guests read older data with no error. Before, they got an error first.

## Test

`a_verifier_that_has_lost_data_is_still_asked_for_what_it_has_left`, `a_rebuild_that_has_only_its_stamps_goes_on_when_a_dead_verifier_is_given_up`,
`one_command_gives_up_a_node_that_did_not_survive_a_blackout_and_cuts_nobody_off`, `naming_a_node_gives_up_no_other_that_is_out`.

## Attack

`--node` with the name of a sound replica gave up the copies of the other two, and their data. It now covers only slots that miss the named node's copy
(`naming_a_node_that_has_all_its_data_gives_up_nothing`). The return of a verifier that was given up was followed through the code, with no finding.
The tests of `--node` and of the two codes fail when the fix is undone.

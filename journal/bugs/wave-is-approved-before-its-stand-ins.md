# A wave was approved before its stand-ins were ready

## How it showed

A review of the stated limits listed it. With the link between the two replicas that stay cut, `maintenance begin` succeeded after 15 s, with no stand-in. It had also done so at 600 nodes, for lack of time.

## Cause

A request must be answered within the client's 20 s. At that deadline the node approved the wave, and only said how many stand-ins were missing. A script reads just the exit code.

## Fix

The node refuses with `stand_ins_pending`, and the nodes stay reserved. The command asks again with `renew`: `begin` for two minutes, and `roll` until its `--timeout`, if that is longer. `--force` approves as before.

A slot that cannot have a stand-in still holds up no wave, as when no zone is to spare. That breaks no promise. Such a wave is safe to stop, since each slot keeps two replicas. One more failure is promised
to be harmless only in a wave that has stand-ins, and the answer counts the slots that have none. Refusing would forbid every roll in three zones. `a_cluster_with_no_zone_to_spare_says_so` shows that answer.

## Cost

`begin` can take two minutes. A program that calls the API must ask again, or add `force`.

## Test

`a_wave_is_not_approved_before_its_stand_ins_are_ready`, which fails with the earlier program.

## Attack

An independent test found that the first version of this fix took over somebody else's reservation. A second operator ended the waiting roll's, and made one of their own. The roll's next renewal replaced it, and the roll went on to other zones.

Renewals now name the position that the first request saw, so an end since then makes them `overtaken`. A request that is under way also checks that the reservation is still its own.
The test above shows that refusal through the API. `every_renewal_names_the_position_of_the_request_that_reserved_the_nodes` shows the command's part.

A reservation that ran out during the wait, and was then made by another, was still taken over, since an expiry is no command. The command now sends no renewal unless over 20 s of the reservation are sure to be left, which is a request's time limit.
With a `--for` of about half a minute it therefore gives up after one request. A renewal that the network delays for longer than that is not covered.
Test: `no_reservation_is_renewed_that_could_run_out_first`.

# A corrupt event log could lose its claim, so that three voters needed an operator

## How it showed

`a_cold_start_of_all_hosts_needs_no_operator_even_if_a_log_is_corrupt` failed in one of its runs, when another change had made the state a few bytes longer. The voter with the corrupt log had no claim, and all three waited.

## Cause

The claim is read from the damaged file's last frame. The search for that frame stopped at the first eight bytes that gave the length of the rest of the file. A small number and some zeroes in the snapshot can do that by chance.
The checksum then failed, and the file counted as empty. That was safe, but a wait.

## Fix

The search goes on until the checksums are right too.

## Cost

None.

## Test

`a_damaged_file_keeps_its_claim_although_an_earlier_number_looks_like_the_length_of_its_last_frame`

## Attack

A trial planted such a number, or flipped a bit, in six different frames of one log after a blackout of three real nodes. All twelve runs recovered by themselves.
If the blackout came within about 50 ms of the last event, either kind of damage needed `force-quorum`, which lost nothing: by reading, the claim then names an entry that no voter knows to be committed.

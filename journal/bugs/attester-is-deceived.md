# One old drive and one absent node gave two histories

## How it showed

n3 was cut off, and n1 and n2 went on. Both were killed, n1 returned with an old copy of its folder, and n3 attested to it. A disk was gone, and another read as before an
acknowledged write. A firewall that resets links, a clock that stood still, or two quick restarts were each enough to deceive n3.
Found by the outside check of cdf07e0.

## Cause

An attester took a closed link and its own clock for evidence that a voter had stopped. [No evidence can show that](../voter-recovery.md#why-attestation-went).

## Fix

Attestation is gone. A killed voter proves its log with a note in its host's memory, and any other resumes by a commit or a survey.

## Cost

[The table of waits](../voter-recovery.md#what-it-costs): three to five nodes need `force-quorum` in a few more cases in which two hosts are down together. The log's frames and the voters' messages changed.

## Test

`one_old_drive_and_any_number_of_lost_ones_undo_nothing` and `a_drive_from_an_earlier_stop_waits_for_what_its_next_run_committed`.

## Attack

The three reproductions were run again, with notes and without, and lost nothing. The rule in its place was read, and gave no fork in [fresh seeds](../voter-recovery.md#long-runs). What was found concerns [copies](copy-of-a-voter-votes-beside-it.md#attack).

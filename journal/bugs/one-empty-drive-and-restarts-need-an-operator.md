# One empty drive and plain restarts ended in `DATA_LOST`, although all the data existed

## How it showed

One replica was away, every voter restarted, and one drive came back empty. The disks stalled until `accept-loss`, which cut the guests off. The same came of a store that
reported its lost stamps a second time, and of an orderly shutdown within 5 s of a write from which one node did not return.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

A drive counted as checked only if the voters remembered its watermark. After their restart an intact drive was unverified, and its verifier was the one that had lost data.

## Fix

A drive proves itself: by its last commit after a clean stop, and by the note in its host's memory after a kill (rejoin rule). Neither then needs a verifier.

## Cost

If the hosts lose power instead, the slot still waits for the operator, because the same bytes would be left if a second drive had gone back. That includes a second report
of lost stamps, which is also what a store says that has lost a later commit. Status then says that nothing is known to be lost, and no guest is cut off.

## Test

`one_empty_drive_needs_no_operator_after_every_process_was_restarted_beside_an_absent_replica`,
`lost_stamps_that_are_reported_again_after_a_restart_of_every_node_are_not_lost_data`, `no_wait_for_a_node_that_never_returns_after_a_clean_shutdown_of_every_host`.

## Attack

[The check of the promises](../promise-checks.md) still met this wait twice with no loss of power, each time with one old drive. In both runs another replica had been killed within a second of
a rejoin, and stayed unverified. Its verifier had lost data, so it took the operator. [That is fixed](stop-during-a-rejoin-leaves-a-drive-unproven.md).

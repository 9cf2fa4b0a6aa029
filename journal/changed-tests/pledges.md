# Three stories of grantors that now run in format 4

These stories have grantors that lack an epoch and go on renewing leases. With [pledges](../pledges.md) those leases end, so the stories' guests would stall before the part that they test.
They begin in format 4 now, where the situation still arises, and are otherwise unchanged.

- `a_quorum_that_serves_the_last_epoch_with_most_grantors_loses_no_write_to_a_guest_of_the_next`
- `a_take_over_waits_for_leases_that_were_granted_to_nodes_which_had_left`
- `an_epoch_waits_for_leases_that_were_granted_to_nodes_which_had_left`

The code that the last two test is the same in both formats, and the model checks it with pledges and without.
For format 5, `replicas_that_are_cut_off_with_most_grantors_serve_the_last_epoch_for_at_most_a_lease` demands the opposite of the first.

`voters_that_are_cut_off_from_most_grantors_begin_no_epoch_and_confirm_no_take_over` now runs in both formats. In format 5 the missing pledges hold its epoch back too, which would hide a barrier that does not wait.

The lease's invariant that no reply waits for a position beyond those that voters have named is gone, since a pledged reply does just that.

An independent review found no assertion changed. It noted that format 5 has lost the two stories about the leases of nodes that had left, and that the invariant could have been kept, with the highest pledged position as its bound.

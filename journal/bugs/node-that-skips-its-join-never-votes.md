# A new node that loads a snapshot is never made a voter, if many of its new disks are put off

## How it showed

In seed 210008961, at f8fac4f2, three nodes joined a founder whose log was short. None of them ever became a voter, so the founder put off every new disk for good.

## Cause

A node has recovered once it installs a proposal of its own. These nodes skipped their joins with a snapshot, and after one a process [sends only eight proposals](proposals-keep-a-node-loading-snapshots.md) until it sees the log move on.
In the seed's trace those are all creations of disks, which the founder puts off until it has more voters. Whatever would have let a node vote waited behind them.

## Fix

Creations of disks do not count towards the eight, just as the steps of recovery do not. They cannot keep a process loading snapshots for ever, since a snapshot remembers the outcomes of commands.

Two larger limits had the same flaw, with or without a snapshot. A process has at most 1,024 proposals in flight, and a voter keeps at most 16,384 of the nodes' waiting. Creations could fill either.
Now creations and steps of recovery leave 16 of a process's places free, and other proposals overtake them. Nothing relied on their order, since the leader already lets others pass.
A voter drops a creation that would take one of its last 1,024 places, and its proposer sends it again.

## Cost

After a snapshot, a process sends up to 1,008 open creations at once.

## Test

`a_new_node_that_loads_a_snapshot_becomes_a_voter_although_many_of_its_disks_are_put_off`, and `no_barrier_waits_after_a_snapshot_behind_new_disks_that_a_founder_puts_off` for the proposer alone. Both fail without the fix.
So do `no_barrier_waits_behind_any_number_of_new_disks_that_a_founder_puts_off` and `new_disks_that_a_founder_puts_off_leave_room_in_its_queue_for_a_barrier`, for the larger limits.

## Attack

The first fix, b66c6020, had a node that has joined propose a barrier. It was safe, but cured nothing: that barrier waited in the same queue, and the first test above fails with it. Nor was it needed, since a skipped join is proposed again.
It was taken out. Its story, `a_new_node_becomes_a_voter_although_it_learns_of_its_own_join_from_a_snapshot`, stays and shows that.

The seed proves nothing on later commits. It passed at 94d8b1d4 without the second fix, where further entries widened the nodes' limit.

Somebody else then attacked the second fix, by reading:

- Creations that are sent all at once cannot make a real node load snapshots for ever. One whose outcome the state has forgotten is ordered again and refused, but the API withdraws a command after 8 s.
- No node votes any sooner, since the fix only changes when a proposal is sent. Other events that fill the eight places are ordered, and so widen the limit.
- The proposer and the leader each had a list of what is put off, and both [lacked the import](import-begins-with-one-voter.md). They now share one.

A trial held up to 1,400 creations open at a real founder that was the only voter. A barrier there still took 0.05 s, and the cluster got three voters and all its disks once the others ran.
The same flood at a joining node could not be staged, since that node voted too soon. The limit of the voter's queue was only read.

# An accepted loss left two copies on one host for good

**Found** by seed 1249, which ended with a slot on the drives n3/2, n1/3 and n1/2. No move ever opened. No data was lost, but the slot would have stalled whenever n1 was away.

## The cause

With no zone to spare, a failed drive's stand-in may be another drive of its host. If a loss is then accepted, the stand-in and the home drive each get a seat, since either may have a write's last copy.
A move is meant to part them afterwards. But a copy could leave a node only if that was not in the slot's target, which assumed that a node has one seat at most.
That held while only reservations appointed stand-ins, because a reservation covers a whole host.

## The cure

A node with two seats of a slot may give one up. The same rule replaces such a drive at once if it is `Out` when a further loss is accepted.
The alternatives were to seat only one of the two drives, which gives up writes, or to choose no stand-in on the same host, which leaves three hosts with no cover for a drive.

The story `a_host_that_an_accepted_loss_leaves_with_two_copies_gives_one_up` plays it.

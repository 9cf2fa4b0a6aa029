# A promotion's claim comes first

`a_promotion_during_which_the_group_loses_a_disk_is_refused` pauses `promote` at each of its calls to the store, and removes a disk. It ended at the first call that came after the disks were opened, which was the claim.
A planned promotion now [makes all its calls before it opens the disks](../handing-a-group-over.md). So the test ends when the command runs through unpaused, and demands that it was paused at least five times. It clears the claims between two rounds, so that each makes all calls. What it checks at each pause is unchanged.

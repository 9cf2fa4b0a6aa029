# A promotion's claim comes first

`a_promotion_during_which_the_group_loses_a_disk_is_refused` pauses `promote` at each of its calls to the store, and removes a disk. It ended at the first call that came after the disks were opened, which was the claim.
A planned promotion now [makes all its calls before it opens the disks](../handing-a-group-over.md). So the test ends when the command runs through unpaused, and demands that it was paused at least five times.

That change also cleared the claims between two rounds. A tester who reviewed it judged it less strict, and was right: it hid that [a refused promotion could not be called off](../bugs/refused-promotion-cannot-be-called-off.md).
The test now leaves the store alone. After the refusal at each pause, it repeats the promotion in one pass, and calls the move off in another. Each time, one site must have the last write, and the other must be closed.

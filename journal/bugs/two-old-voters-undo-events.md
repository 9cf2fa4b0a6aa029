# Two voters with old drives at once undo events (open)

## How it showed

In a consensus test. Of three voters, one was off while the other two committed a new disk. Both lost power, and came back with earlier copies of their drives. The three elected a leader, and the disk was gone.
The design stated the limit, and it was staged for the README's known issues.

## Cause

[The voter-recovery rule](../../docs/design.md#the-voter-recovery-rule) allows for one old drive at a time. Here each of the two vouches for the other.

## Fix

None is possible. Take three voters, of which C is off, and two runs that are the same up to a moment *t*:

1. A and B commit an event, lose power, and come back with their drives as of *t*.
2. A and B lose power at *t*, and their drives are sound.

All three then start with the same files and no notes. In the second run every voter is back and intact, so they must go on without an operator, and they do the same in the first.
To wait in both would make every blackout need an operator, who would know no more. A process that had followed the event is no help: it may be off, so the voters cannot wait for it.

The same holds for a `force-quorum` through one old drive. The voters that run have just what they would have if the silent one had committed nothing more, and the command exists to go on then.

## Cost

None.

## Test

`two_voters_with_old_drives_at_once_lose_no_disk` is expected to fail. `old_drives_leave_the_voters_just_what_an_earlier_blackout_does` plays both runs, and finds the same files.

## Attack

There is no fix to attack.

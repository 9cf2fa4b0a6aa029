# Two voters with old drives at once undo events (open)

## How it showed

In a consensus test. Of three voters, one was off while the other two committed a new disk. Both lost power, and came back with earlier copies of their drives. The three elected a leader, and the disk was gone.
The design stated the limit, and a developer staged it for the README's known issues.

## Cause

[The voter-recovery rule](../../docs/design.md#the-voter-recovery-rule) allows for one old drive at a time. Here each of the two vouches for the other.

## Fix

None. No voter's drive or memory shows the event, so they are the same as after a blackout just before it. The voters must recover from that by themselves.

## Cost

None.

## Test

`two_voters_with_old_drives_at_once_lose_no_disk` is expected to fail.

## Attack

Not yet.

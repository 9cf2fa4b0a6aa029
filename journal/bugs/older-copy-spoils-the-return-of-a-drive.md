# A drive that is put back did not count if its host had just run an older copy of it

## How it showed

A story failed after a change elsewhere had shifted the simulator's random numbers. Two drives of a slot had been replaced. An older copy of the first was put back, and rightly did not count. Then the drive itself was, and the slot still waited for the operator.
The story had passed only because the simulator takes every second clean stop for a reboot.
Found through that story.

## Cause

A node offered only the later of two proofs: the drive's record of its clean stop, and the host's note of the same store. That exposes [an old drive after a forced quorum](old-drive-matches-a-forced-log.md).
The older copy has the same store's id, and has run later. So its note hid the record that the drive needs.

## Fix

A rejoin also says whether the drive itself was closed. Only the test for [a drive that is put back](drives-that-are-put-back-are-not-trusted.md) reads that, and only if the note is of a later rejoin than the drive's.

**Why no old drive can pass.**

- Trust is decided as before, by the later proof. The drive that returns is still distrusted, and still rebuilt.
- It must still cover every known watermark, and be of the last rejoin at which the node was trusted with the slot. Only that rejoin's process closes it, after its last write.
- A later rejoin is in the log, and the node was untrusted then, as with any replacement. Or a forced quorum gave it up, and then no drive from before counts as returned.
- A note of the drive's own rejoin still counts against it, as after a revert of the host.
- So the drive passes only where it already did after a reboot, which erases the note.

## Cost

A rejoin is one byte longer, in messages and in the event log. No data was lost or wrong before: the slot waited.

## Test

*sim* `a_drive_that_is_put_back_counts_although_its_host_has_just_run_an_older_copy_of_it`, which fails without the fix. `a_drive_that_is_put_back_must_prove_that_it_is_complete` fails if a later note
passes for a clean stop. Each has a mutant.

## Attack

On real processes, a trial wiped two replicas that alone had a write, and put older copies of their drives back 32 times: closed ones and ones copied while in use, after stops, kills and the loss of the notes.
The read waited each time, and gave the write in all eight rounds once the true drives were back. Forced quorums and reverted hosts were only read.

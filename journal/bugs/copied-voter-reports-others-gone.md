# A voter helped to report a process gone while a copy of its drive granted it a lease

## How it showed

In a consensus test. The original heard nobody, and said so in its heartbeats. The leader did not hear one gateway either, and those two were a majority. The copy and the third voter renewed that gateway's lease meanwhile.
Found by an attack on [another fix](copied-voter-grants-leases.md).

## Cause

[Only replies to heartbeats](copied-voter-grants-leases.md) named a boot. A voter's list of silent processes counted whichever of its hosts had sent it.

## Fix

A heartbeat names its sender's boot, and the list of a boot is dropped once the log has a later one. That is soon enough, since a leader [logs every boot that can vote](wiped-voter-forgets-a-boot.md) before any other event.
It acts on no verdict from before such an entry.

## Cost

A node's heartbeat is about twelve bytes longer, and a gateway's two. A report that falls just after a voter's boot comes up to one heartbeat later.

## Test

`a_voter_reports_nobody_gone_beside_a_copy_of_its_drive`

## Attack

Someone else ran 1,500 seeded cases in the consensus tests' world, with three nodes and with six. The original was deaf, the gateway was cut off from it and from the leader, and the copy started at a random moment of the lease.
The leader also lost its control links for up to two seconds. The gateway was reported gone in 147 cases, and in none before its lease had run out. The cases were not kept as a test.

By reading, the last sentence of the fix says too much. A verdict that is already in the leader's queue, or in an entry that is not committed yet, is not taken back when a boot is logged. It would do harm only if the copy had begun to vote
unknown to a leader that has lost its majority, in the second before that steps down, and if its verdict were then committed. No case hit that.

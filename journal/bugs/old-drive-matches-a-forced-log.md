# An old drive passed for proven if a forced quorum gave up its node's later rejoin

## How it showed

In the simulator. A is stopped cleanly, and its drive is copied. A rejoins, and acknowledges a write with B. Then B loses its log, A gets the copy back, and the operator forces a quorum with C's log, which lacks that rejoin.
A was trusted and proven, so that A and C could answer without the write.
Found by an attack on [another fix](drives-that-are-put-back-are-not-trusted.md).

## Cause

A closed drive, a note and a running process each prove that the drive is complete as of one rejoin. That is enough only if the log knows the node's latest rejoin, and a forced log may not.
The later one may have been made with a later state of this drive, with another drive, or on another host.

## Fix

After a forced quorum no drive is proven until its node has rejoined once. Every node must do that before it answers anything, and both other replicas are then its verifiers.
So a write that was acknowledged under the lost entries is read from its other replica, or the slot waits for the operator. The rule does not ask whether entries were really given up, since nobody can tell:
in the run above, with B away, A and C are exactly as in a run in which A never started again.

A later note of the same store also counts against a closed drive, which is then distrusted, and status shows a loss. A process uses the note that it has found for its first rejoin only.

## Cost

After every `force-quorum` all nodes compare their slots, as after a blackout. Reads wait for each replica that is absent, and need `accept-loss` if it never returns or has lost data.
That cuts no guest off and loses nothing, unless a second copy is gone too. It was already so for nodes that had lost power, and is new for those that were stopped cleanly, were killed, or ran throughout.

If a node has run on an older copy of its own store, putting the newer one back did not end `DATA_LOST` while the host kept that run's note. [That is mended](older-copy-spoils-the-return-of-a-drive.md).

## Test

`a_drive_from_an_earlier_clean_stop_is_not_believed_although_a_forced_quorum_has_given_up_the_next_rejoin`, and the other stories at the end of `forced_quorums.rs`.

## Attack

- **Is the cost wider than needed?** No safe way to narrow it was found. No force calls itself safe any more, and one is needed only where the logs cannot show that they are whole.
  Even a process that ran throughout may have been replaced, in the lost entries, by another host of its name. The runbooks name the step.
- **The audit's** `forcing_a_quorum_of_sound_drives_loses_nothing` and `two_voters_of_three_are_replaced` pass unchanged. So does the outside check's scenario with two wiped voters, also with every kill a loss of power,
  and its mix with old drives and losses of power, in which the operator forced a quorum.

## Attack beside exclusions and replicas that are left out

Two other fixes went by the recorded epoch that this one discards. One then [lost a write](forced-quorum-hides-a-drive-from-before-an-exclusion.md), and the other [cut guests off](forced-quorum-passes-for-a-loss-of-data.md). Both are fixed.

# A voter that is reverted or copied with its memory can begin a second history

## How it showed

n3 is cut off, and n1 and n2 commit more. n1 goes down, and n2's whole VM is reverted to a snapshot with memory. n2 and n3 elect a leader without those entries.
Found by the outside check of cdf07e0.

## Cause

The note lives in the memory that was reverted, so it agrees with the old drive.

## What was tried

No fix is possible with three voters. Take a second run, in which n1 goes down and n2 is merely killed or paused at the moment of the snapshot. n2 and n3 have the same drives and memory in both runs,
and get the same packets, since only n1 knows more. In the second run they must go on: two of three voters run, and nothing was restored. So they go on in the first.
Clocks do not help, because a pause can be as long as the time since the snapshot. With five voters, two take the place of n1 and two that of n3.
A running host that is cloned with its memory is the same, with the clone as the reverted n2.

Only something outside the host's drive and memory could tell, such as a generation counter of the hypervisor's. Not every host has one.

What could be closed is closed. A copy or a revert without the memory [never votes beside the original](copy-of-a-voter-votes-beside-it.md), nor does a snapshot from before the host's last reboot.
A voter that heard the later process makes the reverted one stop. Six or eight voters survive one such host while the voters do not change, since two majorities share two voters.

## Cost

None.

## Test

`a_voter_that_is_reverted_with_its_memory_begins_no_second_history`, which is expected to fail.
`a_voter_that_is_reverted_with_its_memory_cannot_tell_that_from_a_crash_that_it_must_survive` plays both runs, and compares the drives and notes byte for byte.
`six_voters_survive_one_that_is_reverted_with_its_memory` passes.

## Attack

By reading. The proof needs the second run to go on without an operator. Giving that up would not help either: a revert can be as short as one commit, so n3 would have to refuse n2 after every failure of n1.
The test compares only the case of a killed process. That of a paused one rests on the argument.

A second review found no gap either. "Only n1 knows more" is a choice of the run, which is all that the proof needs: other nodes and gateways may have those entries, and be cut off as n3 is.

An outside script plays this with real processes. It once did not fork, although it should. The cause is in the script: it kills the voters that have the new entries, and then heals the network. Their kernel goes on sending
what their sockets held, and that can be those very entries. In 1 of 24 runs with added output, the cut-off voter had the new disk in its file before the reverted one had even started, and the two went on with it.
The other 23 forked. With the dead processes' connections kept cut, 30 of 30 forked. So it showed no protection, and the limit stands.

## Later

[The clock guard](../clock-guard.md) cures this where the virtual machine has a hardware clock that follows the hypervisor.

## Another voter's clock

The check below found a case that the proof does not cover: the reverted process goes on, and n3 has run throughout, so n3 can see that n2's clock has lost time. A story showed that the two still began a second history.

A voter without a leader now ignores another's Raft messages until that has answered a recent heartbeat. If the answer shows a second or more of lost time, it names a later boot, so that the other must recover as after a loss of power.
The reverted voter cannot hold back by itself, since its memory always has a comparison that seems fresh.

- The first version waited for the next regular heartbeat. A leader then lost its quorum while a returning voter ignored it, and `an_old_file_that_outranks_the_note_does_not_pass_for_the_one_that_the_leader_knows` failed. The voter now sends one at once.
- The cost is a round trip and up to 0.1 s after a partition. And a voter whose VM is paused with its clock, while there is no leader, counts as having lost power.
- A revert of up to a second more than the interval of the heartbeats can still slip through, and so can any after which either process has restarted.

Test: `a_reverted_voter_that_only_one_other_can_time_helps_to_undo_nothing`.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof, and it holds for a revert that no clock shows. It did not cover one that only another voter's clock shows, since the reverted voter could compare clocks before it votes.

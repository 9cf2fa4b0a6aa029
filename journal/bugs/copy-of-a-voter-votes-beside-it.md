# A copy of a voter's drive voted beside the original

## How it showed

In consensus tests. A second host started with a copy of a voter's drive and credential, recovered, and helped one voter to commit. The original then elected a leader with the third, which had
not heard of the copy's rejoin. If the original had only been killed, its note let it do so at any later time.
The record does not say who found it.

## Cause

The voter-recovery rule took a restart for the end of the node's last process. Only a later credential shut a host out.

## Fix

A process without a note begins a new *boot*, whose number is above all that it knows of, and the note carries that number to the next process. The voters ignore a node's earlier boots.

- With a leader, the log records the boot, and only a later entry lets the process vote. A majority has installed the record by then.
- Without one, each voter that answers the survey first writes the boot to its file. The process then votes only above the highest term in those replies, since the original may have voted meanwhile.
- Those voters name the boot in their Raft messages. With five voters or more, [a candidate that never heard of it](candidate-counts-a-replaced-host.md) could otherwise count the original.
- A process that is ignored is told so. It gives up its note, takes a higher number, and recovers again. So a boot that was begun and never used keeps no voter out for good.

A copy that includes the memory has the same boot, and [has no cure](voter-reverted-with-its-memory.md). The copy counts as the one old drive that the rule allows.

## Cost

A node that joins or starts without a note orders one more event, and a node that is no voter two. A voter then votes one commit later, and a wiped one counts as wiped until then, even if it has rejoined. Raft's messages are about ten bytes longer,
the event log has format 3, and the note has one more word. After a crash that follows a copy's start, the original waits as it would after a loss of power.

## Test

`a_running_voter_does_not_vote_beside_a_copy_of_its_drive_that_has_yet_to_rejoin`, `a_voter_does_not_vote_by_its_note_once_a_copy_of_its_drive_has_voted`, and with random faults
`a_voter_and_a_copy_of_its_drive_undo_nothing`.

## Attack

- A surveyed voter that is wiped before the boot is logged [forgot it, and the history forked](wiped-voter-forgets-a-boot.md). That is fixed, also for a change of voters, which was not staged.
- The original [still granted leases](copied-voter-grants-leases.md). That is fixed.
- The fix had brought in [a hang after a blackout](survey-ends-every-election.md), which is fixed too.
- A copy that is forced [can still fork beside its original](unreached-voters-elect-a-replaced-host.md), and a revoked node can [name false boots to a voter that is behind](revoked-node-lies-to-a-voter-that-is-behind.md).
- Every row of [the table of waits](../voter-recovery.md#what-it-costs) was run 30 times for 9 and for 30 nodes. Only the last row waited, 4 times and twice.
- By reading: no gateway may propose a boot. Two copies that outbid each other stay safe, since each bid stops the other's votes. Two copies of one drive could [draw the same boot](random-boots-and-terms-collide.md), which is fixed.

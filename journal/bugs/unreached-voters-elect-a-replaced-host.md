# Voters that a forced newcomer never reached elect the host that it replaced

## How it showed

In a consensus test of five voters. Two were cut off, a third was replaced, and a quorum was forced. The former host then returned beside those two, and they began a second history.
The record does not say who found it.

## Cause

Those three are a majority whose logs and notes are whole, and none of them has heard of the newcomer.

## What was tried

No fix is possible while `force-quorum` can replace a lost majority. Call the two voters that were cut off and the former host *the three*, and the rest *the others*.

1. The three cannot tell this run from one in which the others simply lost power and nothing was forced. They have the same drives and notes, and get no packet from the others in either.
   There they must go on, as any majority of sound voters must.
2. The others cannot tell this run from one in which the three were destroyed. There the operator's command must work, or the cluster would be lost for good.

The one way out was built and undone: a voter obeys the command only if the whole logs meet every majority. The others then never go on, and neither does a cluster that has really lost its majority,
so `a_lost_majority_is_replaced_by_empty_nodes_when_the_operator_forces_a_quorum` and two more tests failed.

So both sides go on. Only the operator can know that the three stay off, and the command now says what happens if they do not.

It takes a majority of voters that are silent or replaced, which is when the command says that it is not safe, unless the newcomer has a copy of the drive. Otherwise every majority has a voter that has answered the newcomer.
That case [forked too, and is fixed](candidate-counts-a-replaced-host.md). The former host stops as soon as it reaches a node that has its revocation.

## Cost

None.

## Test

`voters_that_a_forced_replacement_never_reached_do_not_elect_the_first_host`, an expected failure.
`voters_that_a_forced_quorum_never_reached_cannot_tell_it_from_a_failure_that_they_must_survive` plays both runs of the first point, and compares the drives and notes byte for byte.

## Attack

The proof holds, but its claim about the command was too wide. A newcomer with a current copy of the drive counts as a whole log, so the command calls itself safe, and the original can still go on with the silent voters.
With the same credential such a copy looks just like a reboot. The command now warns of it. `a_voter_that_a_forced_copy_never_reached_does_not_elect_the_original` is a second expected failure.

A second review checked both points of the proof, and found no gap. The first also holds for a copy: `an_original_cannot_tell_that_its_copy_was_forced_from_a_crash_that_it_must_survive`.
But a warning was not enough, and the command was also wrong beside a change of voters. [It now never calls itself safe](forced-quorum-is-called-safe.md).
"Every majority has a voter that has answered the newcomer" helps only while that voter remembers it. It forgot [with a note and a lost file](note-forgets-a-boot.md), and [with an old drive](old-drive-recovers-beside-a-replaced-host.md).

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof again, and it holds while the two sides are apart. It does not cover sides that [have met and still both go on](two-histories-ignore-each-other.md#what-remains).

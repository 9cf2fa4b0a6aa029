# `force-quorum` called itself safe when it was not

## How it showed

In consensus tests, and by reading.

1. Of six voters, four committed the adding of a seventh, and one of them lost power before it learned of that. The other three went on with the new voter. After a blackout, that one and the two that had missed everything
   had whole logs. That was half of the six voters that they knew, so the command said that it was safe unless a drive was old. None was, and a disk was gone.
2. It said the same [beside a copy of a drive](unreached-voters-elect-a-replaced-host.md), and of a drive that had lost its last write.

Found by an attack on [another fix](unreached-voters-elect-a-replaced-host.md).

## Cause

1. It counted whole logs among the installed voters, and left out a change that one of those logs ended with.
2. Such drives look whole. And whenever the command is needed, no whole log is to spare: with one more, the voters would have recovered by a survey.

## Fix

1. Each voter reports the voters with which its log ends. If any differ from those in the status, the command says that it is not safe. Otherwise the first change of voters that was committed would be in one of the whole logs, so there was none.
2. The command never calls itself safe. At best it says that Paddock cannot tell, and names the drives and the three things that must not have happened to them.

## Cost

A voter's status report is up to 40 bytes longer. The command also says "not safe" beside a change of voters that happens to lose nothing.

## Test

`the_status_before_a_forced_quorum_shows_that_other_voters_may_have_gone_on`, `forcing_a_quorum_is_called_unsafe_if_a_change_of_voters_was_under_way` and
`forcing_a_quorum_is_never_called_safe_and_is_called_unsafe_unless_the_whole_logs_meet_every_majority`.
The loss itself remains: `a_quorum_that_is_forced_through_an_old_drive_loses_no_disk` is expected to fail.

## Attack

By reading. The command obeys in the same cases as before, so no promise is weaker: only its words changed, and the runbook names the same conditions under which nothing is lost. The outside checks run it with `--yes`, and match none of those words.

# After a forced quorum that was called safe, a candidate counted the replaced host

## How it showed

In a consensus test of five voters. One was replaced while a second was down, and a third answered the newcomer's survey and was then cut off. The second later won an election with the votes
of the third and of the former host, and began a second history.
The record does not say who found it.

## Cause

The third voter ignored the former host, but it never had to hear from it. Only the candidate did, and that knew nothing of the newcomer.

## Fix

Every Raft message names the newcomers that its sender knows of. The receiver ignores their former hosts from then on, and gives up an election or a term in which it still counts on one.
A voter goes on naming a newcomer until an entry with events follows the log's record of it, since only then has every candidate that it could help installed that record.

## Cost

A few bytes in Raft's messages, until the log has those entries.

## Test

`a_voter_that_has_heard_of_a_forced_replacement_helps_no_candidate_that_counts_on_the_first_host` and
`a_paused_leader_cannot_commit_on_an_acknowledgement_of_a_host_that_has_been_replaced`.

## Attack

The fix holds only while the third voter remembers the newcomer. Two staged cases made it forget, and both forked.

- It was killed and got an old drive, but kept its note. [That is fixed](note-forgets-a-boot.md).
- It lost power and got an old drive. [That is fixed for three voters, and open for more](old-drive-recovers-beside-a-replaced-host.md).

By reading, nothing came of these: a vote that was sent before the survey and arrives after it, a candidate that learns of the boot from the log, a voter that answers while it has a leader, and a damaged file.

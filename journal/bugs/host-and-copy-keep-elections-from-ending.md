# A host and its running copy kept slow voters from ever electing a leader

## How it showed

By reading, and then in a consensus test. After a blackout, three voters started, and so did a copy of one of them. Both hosts got all that was sent to their name. With writes that took 100 to 250 ms longer, none of 24 runs ordered anything
within a minute. Without the copy, each took under four seconds.
Found by an attack on [another fix](survey-ends-every-election.md).

## Cause

Each of the two [begins a later boot](copy-of-a-voter-votes-beside-it.md) when it is told of the other's, and surveys again. Each survey raises the term, and so ends the election that is under way. They are the duelling proposers of Paxos.

## Fix

A process that has been outbid three times waits before each further survey: a second, and then twice as long each time, up to eight. It still replies to surveys, and can recover through a leader. The same runs took under six seconds.

## Cost

Such a process may take eight seconds longer to vote while nobody leads, and a `force-quorum` in that time may have to be repeated.

## Test

`a_host_and_its_running_copy_do_not_keep_slow_voters_from_electing_a_leader`

## Attack

By reading only. The delay begins at the third time that one process is outbid, so no ordinary start meets it. The count is never reset, which costs such a process eight seconds at most for each later survey.

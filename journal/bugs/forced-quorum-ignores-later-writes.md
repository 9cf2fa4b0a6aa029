# After a forced quorum, new writes were acknowledged and then ignored

## How it showed

Two of three voters lost their logs, and the operator forced a quorum, which the command called safe. A guest wrote a block, and read the older value on the same connection.
Found by the outside check of cdf07e0.

## Cause

A generation was a position in the log. The new history gave out positions below those of stamps that the stores already had, and reused the ids of lost disks.
Nothing noticed a store that was ahead of the log. The command looked only at which voters waited.

## Fix

- A forced voter moves to a term of the next *era*. The first entry of such a term fences every disk, and generations and ids carry the era in their high bits.
  An event would not do: the leader may be a voter that was not forced, and a forced voter may restart before anything is ordered. Terms are durable, and reach every leader.
- A store that has recorded a rejoin or an epoch which the log has not had is untrusted until it is rebuilt.
- The state remembers where each era began. So a process of the abandoned history is recognised however late it returns, and gets no lease.
  Entries that come with a refusal are installed only within the term of the receiver's last one, and are otherwise fetched.
- `force-quorum` says that it is not safe unless the whole logs meet every majority. It names the processes that the operator saw, each of which first hears those logs.

Two siblings have their own files: [an era that is used twice](era-is-used-twice.md), and [a store that deleted data](store-deleted-data-in-an-abandoned-history.md).

## Cost

Every disk is unclean after a forced quorum, and is checked when it is next opened. Two stores that are ahead need `accept-loss`. Just after an election, entries are fetched
and not taken from a refusal. The state, heartbeats' replies and `POST /self/force-quorum` changed. The command now waits for the quorum, and refuses while half the voters are silent.

## Test

The stories in `forced_quorums.rs`, `a_node_of_the_abandoned_history_stops_however_late_it_returns`, `entries_of_another_history_that_come_with_a_refusal_are_not_installed`,
`forcing_a_quorum_applies_only_to_the_processes_that_the_operator_saw` and `forcing_a_quorum_is_never_called_safe_and_is_called_unsafe_unless_the_whole_logs_meet_every_majority`.

## Attack

The two siblings were staged as stories, and fixed. The mutant `forced_history_reuses_ids` was applied by hand, and its story failed.
A store that had only recorded an epoch of the abandoned history [passed for current](store-with-an-abandoned-epoch-passes-for-current.md) too.
Writes that went to a disk or a layer that only the abandoned history had are lost, as `force-quorum` warns. For a layer, [status now says so](given-up-change-loses-writes-in-silence.md).

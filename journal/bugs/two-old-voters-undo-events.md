# Two voters with old drives at once undo events

## How it showed

In a consensus test. Of three voters, one was off while the other two committed a new disk. Both lost power, and came back with earlier copies of their drives. The three elected a leader, and the disk was gone.
The design stated the limit, and it was staged for the README's known issues.

## Cause

[The voter-recovery rule](../../docs/design.md#the-voter-recovery-rule) allows for one old drive at a time. Here each of the two vouches for the other.

## Fix

A review of the stated limits found that the proof below covers only runs in which nothing else remembers the event. The likely case is another: system drives are restored from a backup, and the stores and the other nodes are current.

- **A restarted voter asks the other voters and eight more nodes for the newest entry that their logs and stores know to be committed.** It fetches what a log has. If only a store remembers the entry, it ignores its survey and waits,
  and `force-quorum` says that it is not safe. With one old drive a survey finds every committed entry, so no run that went on before needs an operator now.
- **A store that comes too late for that [is set aside](vanished-disk-leaves-no-sign.md),** and the leader begins an era, so that no lost generation or id is used again.
- **The state records where each of the last 256 terms began, and a survey skips a random number of terms.** Within one era a store's mark was judged by its position alone, so it passed as soon as the new log had grown past it.

Gateways are not asked, since a hostile one could then block every cold start. One that remembers more stops, and [status names it](two-histories-ignore-each-other.md).

Putting the stores' marks into the survey's own replies was considered and not built. A forced voter takes the newest of those replies for its floor, which nobody could then reach.

## What remains

A store records only the entries that its blocks depend on, [the attachment that wrote them included](writes-lose-to-an-undone-attachment.md). If only others are undone, and no node's log has them, nothing but a running gateway shows it.

If nothing remembers the event, no fix is possible. Take three voters, of which C is off, and two runs that are the same up to a moment *t*:

1. A and B commit an event, lose power, and come back with their drives as of *t*.
2. A and B lose power at *t*, and their drives are sound.

All three then start with the same files and no notes. In the second run every voter is back and intact, so they must go on without an operator, and they do the same in the first.
To wait in both would make every blackout need an operator, who would know no more. A process that had followed the event is no help: it may be off, so the voters cannot wait for it.

The same holds for a `force-quorum` through one old drive. The voters that run have just what they would have if the silent one had committed nothing more, and the command exists to go on then.

An independent check of this proof found three cases that it does not cover. None has been attempted.

- **A node that remembers the entry answers after 0.5 s, or is not among those asked.** Hosts boot minutes apart, so no short wait covers that, and a wait for all makes one dead node need `force-quorum`.
  The loss is loud then: that node stops for another history, and a store that has acted on the entry is set aside.
- **Damage to the last write of two logs** passes for tearing. A second write before each acknowledgement would tell the two apart, and double the time of every commit.
- **The writes that followed entries which `force-quorum` gave up** are on the drives that are set aside. No command exports them, and the `accept-loss` that lets those drives serve again deletes them.

## Cost

A cold start waits 0.5 s for nodes that do not answer, and up to half a lease for a store that is being opened. Two messages and a table of the state need format 3.

## Test

`old_voters_undo_nothing_that_a_node_remembers_which_starts_just_after_them`, `old_voters_wait_for_the_operator_if_a_store_remembers_an_entry_that_they_lack`,
`a_store_that_comes_late_with_an_entry_that_old_voters_undid_is_set_aside_and_ends_the_era`, and with real processes `old_event_logs_beside_current_stores_lose_no_disk_without_the_operator`.

`two_voters_with_old_drives_at_once_can_lose_a_disk` is expected to fail. `old_drives_leave_the_voters_just_what_an_earlier_blackout_does` plays both runs of the proof, and finds the same files.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof, and it holds if every process and drive that remembers the entry stays off, also for `force-quorum`. It does not cover the three cases that are listed above.

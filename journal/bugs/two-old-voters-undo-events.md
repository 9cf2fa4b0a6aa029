# Two voters with old drives at once undo events

## How it showed

In a consensus test. Of three voters, one was off while the other two committed a new disk. Both lost power, and came back with earlier copies of their drives. The three elected a leader, and the disk was gone.
The design stated the limit, and it was staged for the README's known issues.

## Cause

[The voter-recovery rule](../../docs/design.md#the-voter-recovery-rule) allows for one old drive at a time. Here each of the two vouches for the other.

## Fix

A review of the stated limits found that the proof below covers only runs in which nothing else remembers the event. The likely case is another: system drives are restored from a backup, and the stores and the other nodes are current.

- **A restarted voter asks every node for the newest entry that their logs and stores know to be committed.** It fetches what a log has. If only a store remembers the entry, it ignores its survey and waits,
  and `force-quorum` says that it is not safe. With one old drive a survey finds every committed entry, so no run that went on before needs an operator now.
- **A store that comes too late for that [is set aside](vanished-disk-leaves-no-sign.md),** and the leader begins an era, so that no lost generation or id is used again.
- **The state records where each of the last 256 terms began, and a survey skips a random number of terms.** Within one era a store's mark was judged by its position alone, so it passed as soon as the new log had grown past it.

Gateways are not asked, since a hostile one could then block every cold start: it can send just what an honest one sends that remembers more. One that remembers more stops, and [status names it](two-histories-ignore-each-other.md).

Putting the stores' marks into the survey's own replies was considered and not built. A forced voter takes the newest of those replies for its floor, which nobody could then reach.

## What remains

A store records only the entries that its blocks depend on, [the attachment that wrote them included](writes-lose-to-an-undone-attachment.md). If only others are undone, and no node's log has them, nothing but a running gateway shows it.

If nothing remembers the event, no fix is possible. Take three voters, of which C is off, and two runs that are the same up to a moment *t*:

1. A and B commit an event, lose power, and come back with their drives as of *t*.
2. A and B lose power at *t*, and their drives are sound.

All three then start with the same files and no notes. In the second run every voter is back and intact, so they must go on without an operator, and they do the same in the first.
To wait in both would make every blackout need an operator, who would know no more. A process that had followed the event is no help: it may be off, so the voters cannot wait for it.

The same holds for a `force-quorum` through one old drive. The voters that run have just what they would have if the silent one had committed nothing more, and the command exists to go on then.

An independent check of this proof found three cases that it did not cover, and each has been cured.

- **A node that remembered the entry answered after 0.5 s, or was not among the eight that were asked.** All are asked now, and get a lease. One that is silent for longer is off as far as any process can tell, so the proof covers it.
  To wait for good would make one dead node need `force-quorum` after each blackout.
- **Damage to the last write of two logs** passed for tearing. A voter now follows each write with a *seal*, which repeats its claim, before it acknowledges anything. A file that is short of its seal owes entries, as any damaged one does.
  A seal right behind the frame was not built, since one bad sector would take both, and padding each write to a page would compact the log every few hundred entries. So it lies in the spare file, which is idle between snapshots.
  A drive that loses both is an old drive. An independent review found that a scrub's repair dropped the seal, and it no longer does: `a_scrub_s_repair_keeps_the_seal`.
- **The writes that followed entries which `force-quorum` gave up** lay on drives that were set aside, where nothing could read them. `paddock inspect --export-lost` now writes each lost layer to a sparse file, also from copies of the drives.
  So `accept-loss` need wait only for those copies. A store knows no names or parents, so the operator must tell which disk a file was. An independent test found that the first version left out the writes after a lost growth, and opened each `--device` once for every folder.
  Both are mended, and the command fails if a drive that is set aside is missing: `a_write_after_a_growth_that_was_given_up_is_exported_also_from_a_store_that_lies_apart`.

Seed 352 of `busy-operator` at f308db97 is this loss too. A voter came back one entry short, and was forced while it was cut off from both others. The command refuses that, and the simulator's operator did not.
An independent review of this found that the admin API did not either. It does now: `not_even_a_signed_request_forces_a_minority_of_the_voters`.

## Cost

A voter that has lost power, and finds no leader, waits a lease for nodes that do not answer. Each of a voter's writes takes two syncs. Two messages and a table of the state need format 3.

## Test

`old_voters_undo_nothing_that_a_node_remembers_which_starts_just_after_them`, `old_voters_wait_for_the_operator_if_a_store_remembers_an_entry_that_they_lack`,
`old_voters_wait_for_the_one_store_among_many_that_remembers_more_although_it_starts_seconds_after_them`, `no_damage_to_the_end_of_a_sealed_file_lowers_its_claim`,
`a_store_that_comes_late_with_an_entry_that_old_voters_undid_is_set_aside_and_ends_the_era`, and with real processes `old_event_logs_beside_current_stores_lose_no_disk_without_the_operator`,
`damage_to_the_last_writes_of_two_event_logs_does_not_undo_them` and `a_disk_that_a_forced_quorum_gave_up_can_be_brought_back_from_the_drives_that_are_set_aside`.

`two_voters_with_old_drives_at_once_can_lose_a_disk` is expected to fail. `old_drives_leave_the_voters_just_what_an_earlier_blackout_does` plays both runs of the proof, and finds the same files.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof, and it holds if every process and drive that remembers the entry stays off, also for `force-quorum`. It did not cover the three cases that are listed above, and has not seen their cures.

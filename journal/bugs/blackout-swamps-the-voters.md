# After a blackout of a large cluster, reports of verified slots swamped the voters, and ordering stopped

## How it showed

With 600 nodes on 32 cores, `paddock-bench month --events blackout` had not ended ten minutes after the blackout. With 120 nodes and 20,000 disks on about two cores,
the log stood still from the fourth minute until the run was given up, eight minutes later. 41 nodes never rejoined, and the control threads spent their time on encoding and decoding lists of numbers.

## Cause

Work that grew for being slow:

- A node proposed its newly verified slots every 30 ms, and all its unconfirmed ones every 2 s. No two of those events were equal, so all stayed open, and each was sent again every 600 ms.
  The slower the voters were, the more they were sent.
- A process that lags behind the log repeats proposals that have been ordered. The leader ordered them again, and they counted towards an entry's bound on work, ahead of new ones.
- Those reports made epochs as fast as any event may, and each epoch wastes the answers of the resyncs under way.
- Every slot that waited for a verifier was tried ten times a second, and each rejoin made every process visit all slots.

The first of these is what the profile of the stalled cluster showed. The others were found in profiles of the same run or by reading, and were not measured apart.

## Fix

- A node has one report of rebuilt or verified slots open at a time, and repeats it unchanged. The end of its catch-up and a stalled slot open another.
- The leader drops a report that has nothing left to tell, and its proposer gives it up once its own state shows that. A repeated rejoin counts as no work.
- An epoch that only records verified slots waits for 5 ms for each member. Any other paced event takes the reports along.
- Parked slots rest for 2 ms each, and for 4 s at most. An epoch ends the rest, and the resyncs of waiting reads have none.
- One pass over the slots serves all the rejoins of an entry.

No copy counts as verified any sooner than before: a report is only ever sent later, or dropped when the state already says what it says.

With 600 nodes and 40,000 disks on 32 cores, in a release build without link-time optimisation, every disk was served again after 400 s, with 37 epochs. No node was reported gone. At 81323db2, with link-time optimisation and on an idle machine, it took [193 s](../runs-at-scale.md#after-the-fixes-for-correctness).
All had rejoined after 200 s and caught up after 230 s, and the log had recorded that after 355 s. The processes' memory rose from 36 to 43 GB in all. That run lacked the change for repeated rejoins.

## Cost

A verified slot is recorded later: by up to two gaps, of 3 s each with 600 nodes. A rebuilt slot may wait for the report before it. No format changes.

What remains is linear, but large: every process applies every copy's rejoin and verification, which takes it about 3 s with 40,000 disks. With 19 nodes to a core, that is most of the 400 s.
The reports of backfills and of rebuilds without data [piled up too](reports-of-backfills-pile-up.md), which is fixed.

## Test

The stories in `blackouts.rs`, each with a mutant; `one_pass_serves_all_rejoins_of_an_entry_until_the_slots_change`; and `a_blackout_adds_little_to_the_state_and_its_rejoins_count_as_work`.
The former fails if each rejoin makes a pass, or if an entry's nodes are not collected beforehand. The latter fails if a repeated rejoin counts as work.

## Attack

By reading only, and nothing was found. An open report cannot be refused for ever, since a slot leaves it with the view that changes its assignment. The watermark that is repeated is taken after the rejoin is durable.
A leader that drops a report by an older state gets it again. The slots' digest changes with each replica, also within an entry, so no rejoin goes by an old list.
An accepted loss that empties a copy changes its assignment too. After a forced quorum a report may be dropped by an epoch that is used again, but only one that would be refused.

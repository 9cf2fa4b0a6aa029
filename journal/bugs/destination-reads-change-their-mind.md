# Until its first write, a migrated guest could read one block in two ways

## How it showed

A host crashed with a write on one replica. The VM started again, and was migrated while a node rebooted. At the destination it read the old
data and then the new, with no write between. The same could happen if the source died in the middle of a write. Both checkers allowed it.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

A destination that has not attached the disk may not write, and simply returned what two replicas said, with no repair and no new stamp.

## Fix

There are three parts (`core/catalogue/src/drain.rs`, `core/gateway/src/attachment/drain.rs`):

- A read whose answer would need a repair or a new stamp waits, and starts again.
- If the source has no client connected and the disk may have orphan writes, the destination attaches the disk without owning it, and so can settle its reads.
- Hearing every replica is not enough beside a source that has just died, since its write may still be on its way. So while the source has a claim,
  a read first waits until the source has confirmed, through the log, that the writes which it had begun have ended.

The simulator and the audit now judge a destination's reads like any other.

## Cost

While the source has a client, a read at the destination takes two entries of the log, shared by all reads that wait, at most 100 times a second. It
waits for the voters, for about a lease if the source hangs, and for an absent replica if the disk is unclean. The source is not paused. A source that
is reported gone is fenced and attaches the disk again, which leaves it unclean. Two new events, and one more field in a disk's record.

## Test

*sim* `a_write_that_a_dead_source_left_on_one_replica_does_not_appear_between_two_reads_at_the_destination`,
`a_guest_that_has_moved_with_an_unclean_disk_settles_what_it_reads`, `a_destination_does_not_return_a_write_that_is_on_one_replica_so_far`

## Attack

A source that had been fenced [still made the writes of a guest that had ended](ended-source-writes-behind-the-destination.md), which is fixed.
Beside a stalled write of the source, a read waits and then returns that write: *sim* `a_destination_reads_once_a_stalled_write_of_the_source_has_ended`.
The three mutants of this fix each fail their story.

By reading: a destination that is broken into can attach the disk of an absent source and write it, and the source is not barred. That [is fixed](destination-writes-behind-an-absent-source.md): a node now
attaches such a disk. A later attack found [a repair at the source that changed what the destination had read](repair-undoes-what-a-destination-has-read.md), which is fixed too.

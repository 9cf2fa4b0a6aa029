# An ended guest's write appeared after the other side of a migration had read the block

## How it showed

In the simulator. A source was cut off with a write under way, and its guest ended. The destination read the old data, and the migration was cancelled. The source returned and made the write, and a later read returned that.

Stories then showed the same answer in six more ways:

- The migration ended by the destination's eviction.
- The host that was cut off was itself a destination, and was made the source of the next migration meanwhile.
- The write waited for the disk's limit, and started only once the source had its attachment back.
- The source was never cut off, and the write was still in the ended guest's socket when the destination read.
- The same, on a connection over TCP that its client had replaced.
- The write waited at the destination, and the source read. The write then even took the disk from the source's running guest, and overwrote an acknowledged write, with real processes too.

Found by an attack on [another fix](ended-source-writes-behind-the-destination.md).

## Cause

The source gave such writes up only while its view showed a migration, and a view keeps no trace of one that has ended. It also looked only at the writes that waited for the attachment.
The destination gave its own up only if it had no connection, but the daemon keeps an ended connection until its requests are answered.

## Fix

A write whose guest has ended must land before the next read on the other side, or never. There are three ways in which such a read is allowed, and each now has its rule.

| The read is allowed because | The writer's gateway |
| --- | --- |
| the source has confirmed a drain, which covers the writes that it had been given. | marks its connections. A marked one that has ended, or is relayed and has been replaced, may submit no more writes. |
| the source has no attachment. | gives up all writes of the connections that have ended or are relayed, in every view up to the one that returns its attachment. |
| it is the source's, and a destination writes nothing before the switch-over. | gives up the writes of ended connections, in every view up to the one that gives it the disk. |

For the second rule a claim now records that a destination has had the disk open beside it (`was_shared`), and keeps that until it ends. The source cannot miss the moment: it gets an attachment back only by naming
the generation that replaced its own, so it has installed a view without one, and its next view has every read's claim behind it.

All three use the mechanism of [a snapshot](unanswered-write-lands-after-a-snapshot.md), so `take_fenced` has no rule of its own for migrations any more. Giving up means hanging up, and a client that is still there sends the write again.

## Cost

One more byte in a claim. After a destination has had the disk open, and until the guest closes it, writers over TCP and behind proxies are hung up on whenever their gateway loses its attachment.
A client that shuts down its sending side during a migration, and then waits for its replies, is hung up on if a write of its was unread or had to wait.

A relayed client that ends unseen and has not reconnected remains [a known issue](unanswered-write-lands-after-a-snapshot.md#what-remains), if its write arrives late at an attached source, or waits at a destination.
No process can tell that from a client which still waits, and hanging up on every write that waits at a destination would let no relayed guest move.

## Test

*sim*, each seen to fail without the fix: `an_ended_guest_s_write_does_not_appear_after_a_migration_whose_destination_has_read_is_cancelled`, `an_ended_guest_s_write_does_not_appear_after_a_destination_that_has_read_is_evicted`,
`an_ended_guest_s_first_write_at_a_destination_does_not_appear_after_the_next_destination_has_read`, `an_ended_guest_s_write_that_waits_for_the_disk_s_limit_does_not_appear_at_the_destination`,
`an_ended_guest_s_write_that_was_still_in_its_socket_does_not_appear_at_the_destination`, `a_write_that_a_replaced_connection_delivers_after_the_destination_has_read_does_not_appear`,
`an_ended_guest_s_first_write_at_a_destination_does_not_appear_after_the_source_has_read`, `a_destination_takes_no_disk_from_a_running_guest_for_the_write_of_one_that_has_ended`.
*cluster* `a_write_of_a_guest_that_ended_at_a_destination_that_was_cut_off_does_not_take_the_disk`.

`a_running_guest_s_write_goes_on_after_a_migration_that_its_source_has_missed` checks that a live guest loses nothing.

## Attack

The three rules were read against the daemon's order of events, with no finding. No seed had told a gateway of a hang-up ahead of the connection's requests, as the daemon does.
Every other connection that a seed's guest gives up now ends that way. The 400 seeds of the test with reconnecting guests pass with that.

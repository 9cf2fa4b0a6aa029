# Space

## `moves_fill_no_node_beyond_nine_tenths_although_one_slot_is_larger_than_the_mean`

It took the slot's last block on the small node as proof that all 60 were there. But a backfill's pages arrive in any order, so it still failed
when the store had refused the other page. It now counts the blocks after every step, and allows 57 of 64, which is stricter: it used to allow 59.
The staging is the same, and the mutant `backfill_takes_all_space` fails it.

## `no_request_in_a_vhost_user_queue_is_lost_or_answered_twice_however_often_the_gateway_dies`

Before each kill it waited until `stalled_disks` was zero. But that counts the disks that have *ever* waited a second, so after one slow restart the test waited for two minutes in vain, while every disk was served.
Nor did it notice a lost request that the next gateway took up within a second. After each of ten restarts it now waits until every request from before is answered.
Ten more kills come in between, as soon after a start as before. The load and its checker are unchanged. It no longer fails merely because a restart takes over a second.

## `a_voter_whose_event_log_waits_for_space_keeps_other_zones_from_stopping_as_root`

It failed where the tests' folder is not in memory. The node then has a ballast, from which its log took the space. The staging now empties the ballast. The assertions are unchanged.

## `a_read_is_not_answered_before_a_write_in_another_queue_that_a_new_gateway_would_repeat`

Its first form failed once in 19 runs. It queued the write and the read at once, and nothing made the gateway take the write first. The read is now sent only after an answer has shown that.
The assertion is the same, and still fails without the fix.

## Review

`moves_fill_no_node_beyond_nine_tenths_*`: as strict or stricter. The old test failed only once the last of 60 blocks had arrived. The new one fails at any 58 of them, and nine tenths of 64 blocks are 57.6.
The other changes above came later, from that review. A second one read them, and did not run them:

- **The vhost-user test** was wrong: the load's count of stalled disks only rises. Its new wait finds a lost request however soon the next gateway would take it up, which is stricter. **It is weaker in that no stall is bounded below two minutes,**
  where the old one failed at a second, if only by accident. The wait could pass idly if a thread of the load got no turn for 100 ms. Only every other restart is followed by it, but there are twice as many.
  The bound of a second [is back](vhost-and-migration.md#bounds-on-pauses).
- **The event log that waits for space** is as strict. The case with a ballast has a test of its own.
- **The read in another queue** is as strict, and now also shows that other reads go on. Its one second of silence can pass idly on a slow machine, but cannot fail for that.

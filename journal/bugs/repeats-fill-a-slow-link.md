# While epochs follow each other, a gateway's repeats fill its slow link

## How it showed

Seeded runs with a steady load found it. Eight writes took 400 ms to reach three replicas over one link, and the gateway's interval of resends was 50 ms. Snapshots made an epoch about every second.
The queue grew to several seconds, every request arrived stale, and no write ended for 20 s. With the real interval, of 500 ms, the link would have to be ten times as slow for its load.

## Cause

Two things put more copies of a request on a link that still carried the first. The gateway repeated by the clock, unless the replica had just given a slow answer, and on a shared link each replica is silent for long.
And each epoch sent the whole load again, behind the copies that it had made useless.

## Fix

A first attempt held repeats back for longer after a slow refusal. One run in a hundred still starved, and it is gone.

- **A request is repeated only once its replica has answered a later one,** or the link has broken. Until then the gateway sends pings, whose answers are such proof. A link keeps its order, so no repeat queues behind its original.
- **If an epoch finds a request that has been in transit for half the interval of resends, that replica gets a slow start.** Its queue drains, one request goes, and the window doubles with each round trip.
  So no more is in transit than the link has carried in this epoch, and the oldest requests end first. Requests that the replica holds do not count, or a stalled disk would keep the others waiting.
- **So does a replica with over 512 KiB unanswered.** This came later. An epoch right after a burst found no old request, and the link carried the burst twice in vain.
  Test: `an_epoch_right_after_a_burst_does_not_fill_a_slow_link_twice`. A smaller burst is still sent again at once.

Every request still names its epoch, and a stale one is refused. Of the 300 writes that the story's link could carry:

| Writes under way | Neither rule | Only the first | Only the second | Both |
| --- | --- | --- | --- | --- |
| 8 | 0 | 127 | 94 | 177 |
| 100, whose queue is five times the longest gap between epochs | 0 | 0 | 0 | 85 |

The middle columns are from a draft whose slow start counted held requests too.

## Cost

A request that really is lost is repeated one ping later: 25 ms and a round trip. After an epoch, a replica that had been silent for 250 ms needs some round trips to regain its window,
and gets hints for the writes that the other two acknowledge meanwhile. What is in transit at an epoch is still wasted.

## Test

`repeats_leave_most_of_a_slow_link_to_the_guest_while_epochs_follow_each_other`, `writes_end_although_their_queue_on_a_slow_link_is_longer_than_any_gap_between_epochs`, and the simulator's aim `steady-load`,
whose test again tolerates no starved run.

## Attack

Two stories held. In `a_lost_write_is_repeated_although_no_request_follows_it` the repeat comes within two pings of its usual time, beside a hung replica.
`a_slow_start_holds_up_no_read_while_the_replicas_have_no_space_for_an_earlier_write` tries to make the pings wait while reads can be served.

Beside stalled slots, [an older bug](stalled-reads-keep-a-window-full.md) let their repeats take every turn. It is fixed.

By reading only: a ping waits for earlier writes, so a replica whose syncs hang answers none. It then gets nothing but pings, as any silent replica did before. Pings go every 25 ms however many are unanswered, as they did before.

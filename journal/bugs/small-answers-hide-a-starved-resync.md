# A resync whose every page is overtaken asks for no longer gaps, if it also gets small answers

## How it showed

The first seeded runs with slow resyncs found it. A page took 250 ms, and an operator's snapshots made an epoch every 200 ms. After three minutes the node had received
25 times what it had missed, and had not caught up.

## Cause

A node [asks for longer gaps](epochs-starve-a-slow-resync.md) only once its window is down to one query, and that query is overtaken too. But each prompt answer widened the
window again, and the summaries of other slots are prompt whenever the link has just emptied. The window for pages went down only for answers that took two seconds.

## Fix

The window for pages narrows with each slow page that an epoch overtakes, and the node reports the round trip once that window is down to one. Only pages change it.

## Cost

A resync whose pages take over 50 ms loses its window for pages at each epoch, and regains it by doubling with each round trip.

## Test

`a_catch_up_whose_every_page_is_overtaken_ends_although_small_queries_are_answered_promptly`, and the simulator's aim `slow-resyncs`.

## Attack

By somebody who did not write the fix. The story was run with links of 128 KiB/s to 4 MiB/s and epochs 25 to 200 ms apart: as it is, with the node's log held back by 60 ms so that its pages are refused promptly as stale,
and beside a guest whose 4 KiB writes all miss the node. All 24 runs caught up, in at most 3.6 times what the link needs. They were not kept as tests.

By reading, a prompt refusal or a small page does widen the window, which all sources share. But the pages that it then admits queue up, and make those answers slow too.
That does not hold for a second source behind a fast link, which could hide a starved one for as long as it has pages to send. That was not staged, since the simulator limits only a node's whole link.

## Attack

The story fails if overtaken pages neither narrow the window nor count. Without the slow start of pages, `a_resync_gets_on_beside_a_rebalance_although_one_page_takes_longer_than_two_leases` fails.

**Fresh seeds found that the reported round trip could be far too long,** which stalled moves: [lost pages counted as slow ones](lost-queries-count-as-slow.md), and [one pause was remembered for too long](one-pause-slows-recovery-for-long.md). Both are fixed.

By reading only: prompt refusals and pages of one block widen the window for pages as full ones do, and it does not narrow while it is idle. So one flight over a slow link can still be 8 MiB, and be wasted.
Each wasted page narrows the window again, so that delays a resync, and does not stop it.

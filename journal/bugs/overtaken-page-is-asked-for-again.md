# A resync asks again for pages that a slow link still carries

## How it showed

Seed 400059831 of `slow-resyncs`, at e61fb9a5: a replica's link carried over three times what it had missed. The resync did advance, and no answer was wrong. Found by the long run of the simulator.

## Cause

A query counted as lost once it was overdue and its source had answered any later one. But a source answers a summary from memory, while its drive still reads the page that was asked for just before.
On a slow link the page was overdue by the time those answers came, so it was sent twice. In that seed both sources were sending the slot, too.

## Fix

Only the answer to a request that was made after the query became overdue shows a loss. A ping is sent at that moment.

## Cost

A query that really is lost is repeated one round trip later. Both sources may still send a slot whose first page takes twice the interval of resends.

## Test

`a_page_on_a_slow_link_is_not_asked_for_again_because_a_summary_has_overtaken_it`: the catch-up took 61 s over a link that needs 32, and now takes 33.

## Attack

A trial let a replica catch up or be rebuilt eight times on real processes: over links that lost packets, were reset or carried 4 Mbit/s, and from sources that paused.
Each resync ended soon after its fault, and the sampled blocks on its drive were right. The bytes on the link were not counted.

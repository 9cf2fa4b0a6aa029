# Reports of backfills piled up for as long as none was ordered

## How it showed

By reading, and then in a story in which the log stood still while a guest wrote. In 80 s the incoming replica's traffic to the voters doubled.
By the bounds, a node would have had 1,024 proposals open after 34 minutes, and its next rejoin would have waited behind the rest.
The record does not say who found it.

## Cause

A node repeated its report every 2 s with its latest watermark. Under writes no two were equal, so each stayed open and was sent again every 600 ms.
A report of a rebuild without data likewise named the latest epoch, and all unconfirmed slots. Reports of verified slots [had been cured](blackout-swamps-the-voters.md) of the same.

## Fix

All three kinds share one mechanism: each slot is named by one report, which is repeated unchanged, but for the slots that need it no longer.
A report's watermark is taken after its backfills are durable, so it covers them however late it is ordered.

A node has few moves at a time, so a backfill is reported at once. Stamps are reported at once unless such a report is open, and otherwise with its next repeat.

## Cost

A rebuild without data may be recorded up to 2 s later, if the leader holds back the report before it.

## Test

`reports_of_fills_do_not_pile_up_while_the_log_stands_still`, with a mutant. The rebuilds without data have no story of that, only the unit tests of the shared `Ledger`.

## Attack

A trial changed weights and wiped drives of real nodes under load, while the leader or half the nodes were paused or cut off. Every move and rebuild ended, and 54,000 requests were answered rightly.
Rebuilds without data, and whether an unchanged report can be refused for ever, were checked only by reading. Nothing was found.

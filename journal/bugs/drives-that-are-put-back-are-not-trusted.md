# Intact drives that are put back are not trusted (open)

## How it showed

Two replicas of a slot were stopped cleanly, and started once with empty data folders. Their drives were then put back untouched, as the runbook said. The slot stayed
`DATA_LOST` until `accept-loss`, which cut the guests off. No data was lost.

## Cause

A rejoin replaces the node's watermark with that of the new store, so the returning drive counts as one more new one. Only a rebuild from two trusted copies ends distrust.

## What was tried

No change to the code was tried. The obvious one, to remember the last trusted store and trust it again, is wrong: an untrusted replica acknowledges writes, so the two empty drives
may have been alone with one, and it would be lost with no error. A story shows that case, and that the slot stalls today.

A cure needs three parts, and a review, since it changes whom the rejoin rule trusts:

1. An untrusted replica stores no write while another replica of the slot is untrusted too, unless the loss was accepted.
2. The state remembers the watermark of a store that was trusted and verified everywhere when it was replaced.
3. If that store returns, it is unverified and not untrusted in each slot with which no later store was trusted, and in which no loss was accepted.

Meanwhile the runbook says what happens, and a node whose data folder is not mounted no longer starts under the packaged unit.

## Cost

None.

## Test

`two_drives_that_are_put_back_intact_need_no_operator`, which is expected to fail, and
`a_write_that_only_two_replacement_drives_had_is_not_lost_silently_when_the_first_ones_are_put_back`.

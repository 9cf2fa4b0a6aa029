# One large part of an excerpt stopped a gateway

## How it showed

In outside testing, one project gave a host 7,680 tokens for the snapshots of one disk, within every stated limit. That host's gateway then opened no disk, and its guests hung at the next epoch. Some 13,000 revocations did the same to every standalone gateway, for good.

## Cause

A part could not be split, and the feeder dropped a message of over 2 MiB. Two earlier cures had each split one kind of part.

## Fix

From format 5, any part of over 256 KiB travels as pieces and a list of them, which are all parts themselves. So the protocol is unchanged. The library `fastcdc` cuts the bytes by their content.

| Option | Verdict |
| --- | --- |
| A part for each snapshot's readers, and fewer revocations for gateways | It cures two of at least five large parts. |
| Pieces of a fixed size | One new token shifts all later pieces. A part that keeps changing might then never arrive whole. |

Reading showed that one name of over 1 MiB also used up a cut's whole budget, so that the slots were never reached while that name kept changing. The slots now have a budget of their own.

## Cost

A large part is still encoded and decoded whole at each change, and its gateway is charged for that. So a project can still slow a host's excerpts, and by reading, it can starve them by changing several such disks without a pause. The list of all parts' ids must still fit into a message. Both need a bound on what one project brings to a host, and belong to the known issue about a gateway with too many disks.

## Test

`a_gateway_follows_although_one_disk_s_tokens_outgrow_a_message_and_one_more_sends_few_bytes`, `a_gateway_follows_although_the_revocations_outgrow_a_message`

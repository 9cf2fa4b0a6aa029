# With one replica full and one away, a write gets ENOSPC although the absent one has space

## How it showed

[The list of promises](../../tools/audit/promise-list.md) says that a node's restart causes no error for a request that can be served later, and names this case as a breach.
The record does not say who found it.

## Cause

A gateway refused such a write if no replica of the slot was known to have 256 MiB to spare. Otherwise it waited for the absent one.

## What was tried

Waiting was built first, and [failed the audit](../counting-space.md#one-holder-full-and-one-absent): in a full cluster with a zone down, the waiting writes filled the guests' queues, and held up their reads for as long as the zone was away.

No rule keeps both promises. Say that F is full, that A has a little space, and that X had a little when it was last heard.

- In one run X still has it. The write can be served when X returns, so it must not fail.
- In the other, writes to X's other slots took that space just before it fell silent. The cluster is full, so the write must fail, and no request may wait for the absent zone.

Only X knows which it is. The old rule waited wherever some replica has much space, and so erred only where F is full and A would be within 256 MiB, after which the slot would refuse new blocks whatever X has. `NEAR_FULL` has warned by then.

## The same guess, the other way round

Seed 6043525, at 81fcd6f6, left a write waiting for ever. One home drive had lost its data, another had a full stand-in, and neither's fill fitted. Their fills failed in turn, so one of the two was never a replica.
The gateway could not ask that one, and took it for a drive with space.

## Fix

One rule replaces both guesses: **a drive that cannot be asked is taken at its last word.** It counts as full if it has refused this gateway a write, and has neither had ample space nor rejoined since. Otherwise the write waits for it until it is `Out`.
That does not tell the two runs above apart. It waits in both, as promise 4 says. But a cluster that has been refusing writes goes on refusing them when a zone fails, which is what the first attempt lacked.

The first form of the fix still failed the write, in two ways. A levelling had opened, whose joint quorum needs F. It can never end, so X's return is now awaited then too.
And if X had lost its seat, it was not awaited during its fill unless it had ample space. Now its first fill is awaited.

An independent test of that fix found that X stayed full in the gateway's eyes after it had taken 80 MiB more. A granted write shows no room, since a full drive takes overwrites.
We took a reservation that another replica refuses for proof of room, which [was wrong](write-waits-for-a-full-absent-replica.md). The next rule covers that case too: `a_write_waits_for_a_rebooting_replica_that_was_once_full_and_has_had_room_since`.

Another test found that X still counted as full if F filled only during X's reboot. So a drive that is low on space now says if it has over 8 MiB left, with `DoneWithSomeRoom`:
`a_write_waits_for_a_replica_that_was_once_full_although_the_other_fills_only_during_its_reboot`.

## Cost

A gateway that has never been refused by the absent drive waits for it, for up to its grace period, and so do reads of the same blocks.

## Test

`a_write_gets_no_error_while_one_replica_is_full_and_another_that_has_space_reboots` and `a_write_ends_beside_a_lost_seat_and_a_full_stand_in`, which is now a story.
`with_one_replica_full_and_one_absent_a_write_is_refused_if_that_was_full_too_and_waits_if_not` [replaces a test](../changed-tests/absent-replica-s-space.md) of the old guess.

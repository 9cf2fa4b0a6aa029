# A disk's last writes left no trace if they were many, or its token was removed at once

[Signed watermarks](../signed-watermarks.md) have since cured what this entry left open.

## How it showed

Two drives stop after a write, the disk is closed or snapshotted, and both come back without the write. Another host then read older data, although [the gateway knew better](both-drives-lose-a-write.md#a-trace-before-each-parting), in five cases:

1. More than 48 writes were in doubt.
2. Five earlier stalls had used up the disk's room with floors that were all met.
3. The search for the lost writes was held up for over a lease.
4. The client's token was removed within half a second of the close, as the drivers do to detach a volume.
5. All three drives went back within a heartbeat's interval of a plain close.

An independent test of the first fix found the second and fourth. We found the third by reading, and had known the others.

## Cause

The gateway gave the disk up after a bounded effort, whether or not that had left a trace. The admin API did not wait for the gateway at all.

## Fix

There is now one rule: a disk is sealed or detached only once each of its last writes is heard of, logged or looked for. That brings the trial 8e4a3e68 back, and cures the first three cases with no new event.
An event that retires floors was not built. It would let a later host lift the floors of a snapshot.

That trial had two faults, which would have broken promises:

- It held the guest's writes to every slot for as long as a snapshot waited. The wait now counts as a stall, which holds back no I/O.
- One silent drive could cause the wait, if another had restarted since the writes. A holder whose seat is whole again now counts as heard.

A token's removal waits up to two seconds while a running gateway has the disk attached for that token. `disk detach` already waited for the release.
`take-over` and `evict` do not wait. Any opening voids them, so a client that keeps reopening could outlast them.

A plain close asks for the heartbeats, and does not wait for them. The trial c952937e waited, which broke a plain use: `disk remove` just after a client's end was refused in 79 of 150 cases, and it [must not wait](commands-refused-after-a-vm-has-ended.md#fix).

## Cost

While two drives of a slot are down, a disk with over 64 remembered writes to that slot is not snapshotted, migrated or released. Nor is one with fewer, once it has 224 floors. A guest that has just migrated waits with all its writes.
A token's removal takes one more commit, and two seconds more under a running client. A close after writes wakes the voters, within the nodes' allowance of early heartbeats.

## What remains

A gateway that is fenced while it waits leaves only the floors that it has logged, [like any that is taken over](both-drives-lose-a-write.md#a-trace-before-each-parting).
To refuse the removal would break the promise that a token can be removed under a running client.

A gateway that is stopped logs as many as fit into 224, after a review pointed out that it could: `every_lost_write_gives_an_error_elsewhere_although_its_gateway_is_stopped_while_it_awaits_both_drives`.
The rest have neither a proof nor an attempt. They would take the room that all disks share, for good.

Three drives can still go back before the heartbeats that a close has asked for have arrived. A script that has used up the nodes' allowance makes that longer.

## Test

These stories failed without the fix:

- `every_lost_write_of_a_busy_disk_gives_an_error_although_that_was_closed_while_both_drives_were_down`
- `a_lost_write_gives_an_error_elsewhere_although_earlier_stalls_have_used_up_its_disk_s_floors`
- `a_close_waits_for_the_search_for_lost_writes_however_long_that_is_held_up`
- `a_snapshot_waits_for_the_drives_of_many_writes_and_holds_up_no_write_to_another_slot`
- `three_drives_do_not_lose_a_write_unnoticed_just_after_a_plain_close`

So did *cluster* `a_token_s_removal_lets_its_gateway_finish_a_close_beside_two_silent_replicas`, which shows the fence and not the older data.
`one_silent_drive_holds_up_no_close_or_snapshot_although_another_has_restarted_since_many_writes` guards the other side.

## Attack

An independent test of this fix found a regression. A gateway forgot its writes only as it made new ones, so those of an idle disk froze its VM at a migration, however old they were.
A lease after its last write, a gateway now asks those drives to answer after their next heartbeats. That costs one request for each drive and pause, and each write stores one more time.
`the_old_writes_of_a_quiet_gateway_hold_up_no_close_or_snapshot_while_two_of_their_nodes_are_down` failed without it.

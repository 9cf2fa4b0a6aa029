# A VM that is saved while its gateway restarts cannot be loaded

## How it showed

An independent test of the clients paused a VM on vhost-user-blk and saved it to a file, while its gateway restarted. The save succeeded, and QEMU 10.0 refused to load it.

## Cause

QEMU starts a paused VM's queues when it reconnects, and never stops them. So it saves their indices from before the new gateway's answers, beside a memory that has those. [A paused VM's migration](vhost-migration-loses-reads.md#attack) fails in the same way.

## What was tried

In the trial f9f9cdb5, a ring that was first started while QEMU logged pages did not run until the guest had queued another request. The saved guest was then restored.

The gateway gets the same messages and the same rings from a paused guest as from a running one that waits for its request. So the trial let one restart stall a running guest for its whole migration, and we removed it.

## Fix

That trial missed that a hang-up is safe for both guests. QEMU then reads the index from the guest's memory. With the gateway killed a second time by hand, 3 of 3 saves loaded, against 0 of 3.
So after a reconnection the gateway answers what waits. If the guest queues nothing more within a second, or if QEMU shares its log first, the gateway hangs up once. The next connection has nothing to answer.

A hang-up does not do for a save that is under way at the reconnection. It would throw the log's marks away, and the save can end before QEMU has reconnected.
There the trial's rule is back: nothing is answered until the guest shows that it runs. It applies only if no migration's destination has the disk open, which is what the trial lacked to tell a save from a live migration.
At first any prepared migration lifted the rule, so one that was left standing still cost a save. But a destination opens its disks before it takes any memory.

## Cost

A running guest that falls idle just after its gateway's restart reconnects once more, and a request in that second waits for it.
A running guest whose memory is being saved, and whose gateway restarts meanwhile, waits for its requests until it queues another or the save ends.

## What remains

If a destination has the disk open and the gateway returns during the copy, it must answer, and a paused VM then cannot be loaded. A migration so fails, with the VM still at its source. A save fails in the same way only beside such a destination.

No rule of a gateway avoids both that and a stall. A paused guest that is being saved beside a waiting destination, and a running guest that migrates to it while it awaits a request, show the same messages, rings and records.
The first needs silence, and the second an answer. Silence for both is the trial above.

## Tests

`a_guest_that_is_saved_while_its_gateway_restarts_is_restored` and `a_paused_guest_is_migrated_although_its_gateway_has_restarted_and_answered_a_request` were expected failures. `a_guest_that_is_saved_after_its_gateway_has_restarted_during_its_pause_is_restored` is new, and so is `a_guest_that_is_saved_while_its_gateway_restarts_is_restored_although_a_migration_was_left_prepared`.
`a_guest_whose_migration_began_while_its_gateway_was_away_is_served_during_the_copy` failed with the trial, and still passes.

## The stall is chosen

A review of the known issues noted that the proof above only rules out avoiding both the loss and the stall. A lost memory is worse, so the exception for a migrating disk is gone, and nothing is answered while the log is on and the guest is in doubt.
`a_paused_guest_is_migrated_although_its_gateway_returns_during_the_copy` was an expected failure, and passes. No test saves a VM beside a destination, since the gateway no longer asks about one.
The cost is the trial's stall, which [the test that forbade it](../changed-tests/unseen-writers-and-take-overs.md) now shows as a known issue.

# A node that had not heard of a new disk dropped its hints, and `wait` passed with two copies

## How it showed

Found by a trial of the core. A node was cut off from the others, but not from a gateway, for half a lease. Meanwhile a disk was created and written. Afterwards `paddock wait` succeeded and status said
"three copies", but the blocks had two until anti-entropy came to them.

## Cause

A new disk brings slots into use without an epoch. The node took the hint for a slot that it did not know, did nothing, and answered that it was done.

## Fix

A node takes a hint only once it has applied all that the sender has.

## Cost

A hint waits for a node that is behind.

## Test

`a_replica_that_has_yet_to_hear_of_a_new_disk_does_not_drop_its_hints` fails without the fix.

## Attack

A second trial's six runs of the first case all held. So did 50 rounds of drains, cuts, kills and new disks, with all 2,763 blocks on three replicas. That trial found two siblings, which were there before:

- A node whose drive stalled just after its rejoin never made up for the lost hints of a disk that was created meanwhile. Its catch-up covered only the slots from before the rejoin. It now repairs the later ones too, of which there are normally none.
  `a_node_that_is_slow_to_finish_its_rejoin_makes_up_for_the_lost_hints_of_a_new_disk` fails without that. A third trial's three runs of that case held on real processes, as did four variants.
- [Restarts forget the write of a gateway that was reported gone](restarts-forget-an-unheard-writer.md).

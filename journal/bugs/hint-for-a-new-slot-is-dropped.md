# A node that had not heard of a new disk dropped its hints, and `wait` passed with two copies

## How it showed

Found by a tester of the core. A node was cut off from the others, but not from a gateway, for half a lease. Meanwhile a disk was created and written. Afterwards `paddock wait` succeeded and status said
"three copies", but the blocks had two until anti-entropy came to them.

## Cause

A new disk brings slots into use without an epoch. The node took the hint for a slot that it did not know, did nothing, and answered that it was done.

## Fix

A node takes a hint only once it has applied all that the sender has.

## Cost

A hint waits for a node that is behind.

## Test

`a_replica_that_has_yet_to_hear_of_a_new_disk_does_not_drop_its_hints` fails without the fix.

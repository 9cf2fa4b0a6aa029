# A gateway that never said hello could write a disk that was attached to another

## How it showed

A credential whose gateway had never run attached an open disk, and released its claim. After `disk attach --to` another host it still wrote
the disk, until that host opened it.
Found by the outside check of cdf07e0.

## Cause

Changing a disk's access fenced only the gateways that had a record in the state, which a hello makes.

## Fix

It fences every gateway that is not a node's own.

## Cost

None.

## Test

*membership* `a_gateway_that_never_said_hello_is_fenced_when_the_disk_is_attached_to_another`

## Attack

Read every path that ends a host's access. A take-over and a rollback end any attachment, and a cancelled migration that of its destination, whether or not the gateway has said hello.
`gateway evict` refuses a gateway that never said hello, and so reports no false success.

The attack is also made against real nodes, in `a_gateway_that_never_said_hello_is_fenced_once_the_disk_that_it_took_is_attached_to_another`. That test, and the first reproduction
in today's encoding, both show the bug when the fix is taken out.

# A client that was hung up on waited for the voters

## How it showed

[An outside check](../checks-of-grantors-and-stand-ins.md) took the voters from twenty nodes. Its guests overwrite their own data over up to three connections, so the gateway hung up on some. Those got in again only when the voters were back, which broke V25.

## Cause

Every new connection waits for a report of its key in the log, which shows that the gateway's view is recent.

## What was tried

- **Not hanging up.** That [cannot be right](overlapping-connections-are-hung-up-on.md): a client's overwrite and a proxy's late write can have the same bytes, order and times. Dropping only the write would lose one that the client is told has landed, and failing it gives a sound guest an error.
- **No report for any further connection of a key that has one.** A second VM with the same name would then be let in by a gateway that has lost the disk without knowing. Not built.
- **No report for a connection that replaces one which the gateway has hung up on.** Chosen. The client gets what it would have kept, and generations fence both alike.

The first sketch let a client in only beside another open connection. But two connections that have overwritten each other are often hung up on within a moment. The gateway then proposed the key's absence and the disk's detachment, and neither can be taken back without the voters.
So it now puts both off for a fifth of a lease. An orderly close, the client's end, a stop and a succession end that wait.

## What remains

A client that is left without any connection for longer [still waits](../../docs/known-issues/hangs/hang-up-waits-for-the-voters.md).

## Test

`a_client_that_is_hung_up_on_for_overwriting_gets_in_again_without_the_voters` in the simulator, with a mutant, and `a_connection_that_is_hung_up_on_for_overwriting_is_replaced_while_the_voters_are_away` on real processes.

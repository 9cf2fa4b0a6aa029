# Under a long lease, commands that wait for a fence failed beside a silent node

## How it showed

An independent test of [the wait for every node](node-that-is-behind-serves-a-detached-disk.md) paused one node under a lease of over 20 s. `disk attach` and `detach` ended as `unconfirmed`.

## Cause

A silent node is reported gone only after a lease, and the client gave any request 20 s. Take-overs, evictions, revocations and the removal of tokens wait in the same way.
Each repeat also waited for the newest position of the log. Heartbeats are an eighth of a lease apart, so under a lease of minutes no repeat could succeed.

## Fix

The client sends the same request again while the answer is `unconfirmed`, for up to four leases. A repeat waits for the position at which its first copy was logged.
Under a lease of over 28 s, the removal of the nil token is logged too, so that it has one. One longer request would have made a frozen node cost every command as long.

## Cost

None under the default lease. The Cinder driver still gives a request a minute, after which Cinder's own call has timed out.

## Tests

*cluster* `an_attachment_and_a_revocation_wait_out_a_lease_that_is_longer_than_a_request` and `a_repeated_detachment_waits_for_no_node_that_has_confirmed_the_first`.

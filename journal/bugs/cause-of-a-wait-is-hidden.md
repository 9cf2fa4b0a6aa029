# A host with a wrong clock or address waited, and did not say why

## How it showed

A gateway whose clock was a year behind never started, and logged only that no two nodes agreed on revocations. A node that joined with `--address 127.0.1.1`
never appeared, and its log blamed its contacts. A node whose `address` was changed, as the guide says, could not start, since `metrics` still had the old IP address.

## Cause

Failed connections were logged at debug level. And `init` and `join` wrote the node's IP address in two places.

## Fix

- Every process asks its contacts who is revoked while it waits to start. After five seconds that inquiry logs each contact's error, once a minute, and points to the clocks if a certificate's dates are the cause.
- `join node` refuses a loopback address if the token's issuer or a contact has another kind. It does so before it uses the token, which admits a name only once.
- `metrics` may be a port alone, which is at the node's address, and that is what `init` and `join` write.

A running process still logs only those failed links that need an operator. Nodes that reboot are no news, and status names them.

## Test

`cli/tests/cluster/hosts/addresses.rs`.

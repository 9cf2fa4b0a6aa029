# Over TLS, the gateway hung up on a healthy client with many connections

## How it showed

`nbdcopy -C 8` from another host failed in about half of its runs.
Found by the outside check of cdf07e0.

## Cause

Each new connection voided the others' probes, and a connection had only three between two replies.

## Fix

There are no probes any more: see [the rule for late writes](late-write-through-a-proxy.md).

## Cost

See that rule.

## Test

`a_client_on_another_host_that_would_use_many_connections_is_not_hung_up_on`.

## Attack

This code has no prober to put back, so the test was run on the commit before the fix. It failed there three times of three, each time because the gateway hung up.
Its script makes the same copies, 30 times where the test makes 20: on the old program 10 of them failed, and on the new none.
The test also passes if writers are offered several connections again.

# `paddock wait` can succeed, and status say "three copies", while a recent write has two

## How it showed

It takes a node that misses a write while it is up, and a gateway that then stops, or a `wait` within 250 ms of the write. Anti-entropy repairs it, in about 20 minutes at 600 nodes.

## Cause

Only the gateway knows of a missed write, and its hints end with its process.

## What was tried

Nothing yet. A disk's slots should count as degraded after its gateway has ended with hints owed, until their replicas have compared.

## Cost

None yet.

## Test

`a_cluster_is_not_settled_while_a_write_of_a_gateway_that_has_died_has_two_copies`, which is expected to fail.

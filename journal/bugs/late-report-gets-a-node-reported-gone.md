# A report that the network has held up can get a running node reported gone (open)

## How it showed

It was suspected as the rest of [seed 42506020's race](../fresh-seeds.md). A review of the journal listed it, and a consensus test then showed it.

## Cause

The leader counts a voter's report of silence from its arrival, however long it was on its way. So it can add up reports that were never true together. Each still takes a whole lease of silence.

## Why it stays open

The node's departure is an epoch like any other, so its replicas are fenced, and it rejoins. Heartbeats can be dated, and a late report could be ignored.
But no dead node would then be reported gone while the leader's links are slow. That was not built.

## Test

`a_report_that_the_network_has_held_up_gets_no_node_reported_gone_whose_lease_runs` is expected to fail.

# A slow zone made a gateway grow by 32 MiB for each of its nodes and each worker

## How it showed

With 20 slow nodes and 4 MiB of guest writes in flight, a gateway grew to over 3 GiB.
Found by the outside check of cdf07e0.

## Cause

A write that two replicas have acknowledged leaves the worker's budget, but still waits for the third. Only each node's window bounded that.

## Fix

Once all replicas together have four windows unanswered, each window shrinks to 256 KiB. A slow node then gets hints in place of writes. Every node keeps
that small window, so that the slow ones cannot shut out the others. That part of the bound still grows with the nodes, by 256 KiB and one request each.

## Cost

While a zone is that slow, the other nodes have small windows too, and the slow ones have more to resync. The effect on speed was not measured.

## Test

`the_writes_that_wait_for_a_slow_zone_take_a_few_windows_and_not_one_for_each_node`

## Attack

By reading only. An operation that a shrunken window has refused waits on a node with unanswered requests, so a reply or that node's timer wakes it. An empty window takes a request of any size. No hang was found.
Waiting operations are woken at half of the full window, so beside a slow zone some are woken in vain.

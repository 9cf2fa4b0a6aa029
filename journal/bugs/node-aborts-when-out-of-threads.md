# When no thread could be started, one `paddock status` aborted every node

## How it showed

At a container's limit on tasks, each node that was asked aborted, and the client then asked the next.
Found by the outside check of cdf07e0.

## Cause

Tokio's `spawn_blocking` panics if it has no thread and can start none, and its idle threads ended after ten seconds.

## Fix

One such thread starts with the process, and none ever ends. Work waits for it if no other can start.

## Cost

Up to eight idle threads. No more than eight heavy admin requests run at once.

## Test

`as_root_a_node_that_can_start_no_thread_answers_the_operator_and_stops_cleanly`

## Attack

Every start of a thread in the runtime was listed. Those that were added since, for the inquiry into revoked nodes, take a failure for a silent contact. Nothing was found, and nothing was staged.

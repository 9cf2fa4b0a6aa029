# A gateway saved the voters of an old view, and then followed a revoked node

## How it showed

`a_gateway_that_knows_the_voters_does_not_follow_a_revoked_node_that_answers_alone` failed once, on an idle machine. Its gateway had run for 94 ms.

## Cause

A gateway replays the log from a snapshot, so its first view can name a single voter. It saved that list at once, and the current one only after a pause. If it stopped in between,
its next start knew fewer than three voters, and so [believed a node that answered alone](revoked-node-is-still-believed.md). That is read from its log and the code; the file was not kept.

## Fix

A gateway saves the voters only from a view that shows it running. Such a view is no older than one of its own starts.

## Cost

None.

## Test

The test above, unchanged. It meets the race only now and then, and there is no test that fails every time without the fix.

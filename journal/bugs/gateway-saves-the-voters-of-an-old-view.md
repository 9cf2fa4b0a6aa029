# A gateway saved the voters of an old view, and then followed a revoked node

## How it showed

`a_gateway_that_knows_the_voters_does_not_follow_a_revoked_node_that_answers_alone` failed once, on an idle machine. Its gateway had run for 94 ms.

## Cause

A gateway replays the log from a snapshot, so its first view can name a single voter. It saved that list at once, and the current one only after a pause. If it stopped in between,
its next start knew fewer than three voters, and so [believed a node that answered alone](revoked-node-is-still-believed.md). That is read from its log and the code; the file was not kept.

## Fix

A gateway saves the voters only from a view that shows this very process running. Such a view is no older than its start.

## Cost

None.

## Test

`a_gateway_saves_no_voters_from_a_view_that_is_older_than_its_start`, which gives it the views one by one. The test above meets the race only now and then.

## Attack

The first fix took any view that showed the gateway running. An earlier process of it may have run when there was one voter, and that view then overwrote a saved list of three. The new test showed it, and the fix now compares the session.
A gateway that stopped before it had saved anything [goes by its contacts](revoked-node-is-still-believed.md#fix).

# The answers to a forgotten revert check let a reverted node serve

## How it showed

A node sends a [revert check](../revert-checks.md), whose answers are held up. It then stores a write, and the grantors hear its heartbeat. The host is reverted to before the check.
A new link's first request comes, the node's clock passes the check's time again, and the old answers arrive. The node serves the link, although a majority knows that it was reverted.

It was found by reading, and the new model reaches it in ten steps. Release 0.3.0 did not have it: the answer to a forgotten heartbeat names that heartbeat, which stops the node.

## Cause

An answer was matched to its check only by the time of sending, and a revert makes the clock show that time twice. A check leaves no trace at the grantor, so the answer had no other evidence.

## Fix

The node remembers when it sent each check that no majority has answered, and counts no answer to any other. As for heartbeats, that assumes that a new check does not leave in the very microsecond of a forgotten one.

## Cost

None.

## Test

`a_reverted_node_serves_no_new_link_on_the_answers_to_a_check_that_it_has_forgotten`, with a mutant, and the model's `ForgottenCheck`.

# `scrub` missed a restart if somebody else had scrubbed the node since

## How it showed

A suspended `scrub` said that it found no damage. Its node had found 32 damaged blocks, restarted, and been scrubbed again. Found by an attack on [the fix for a second scrub](second-scrub-hides-damage.md).

## Cause

The command noticed a restart only by `requested`, which the second scrub set again.

## Fix

It asks for the node's session before the scrub and after each result, and fails with `scrub_interrupted` if that has changed.

## Cost

At least two more requests for each node.

## Test

`scrub_does_not_report_the_result_of_another_that_followed_a_restart`

## Attack

On real processes, a trial killed the node during a scrub, with and without later scrubs, and the command failed both times.
With the node paused, cut off or scrubbed twice at once, it reported all 32 damaged blocks.

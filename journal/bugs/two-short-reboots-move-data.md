# Two short reboots put a node out

## How it showed

With a grace period of 20 s, a node was away for 15 s, and for 15 s more before it had caught up. It went `Out`, and 336 MiB moved.
Found by the outside check of cdf07e0.

## Cause

Time away was added up until the node was `Up`, so that a node that kept crashing would be replaced at some point.

## Fix

Each absence has a grace period of its own. [Counting rejoins](crashing-node-is-never-replaced.md) takes care of a node that keeps crashing.

## Cost

A node that returns briefly just before each grace period ends is replaced after three of them, and not one.

## Test

`each_absence_has_its_whole_grace_even_if_the_node_did_not_catch_up_in_between`

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

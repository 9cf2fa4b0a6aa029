# `accept-loss --node ""` gave up every node that was out

## How it showed

Found by a trial of the operator's tools, on real processes. The name was empty, as from a shell variable that is not set. The command did what it does without `--node`.

## Cause

The names travel in one list with commas, where one empty name looks like none.

## Fix

The client refuses an empty name, like any other that is no node's.

## Cost

None.

## Test

*cluster* `a_slot_with_two_copies_wiped_stalls_until_the_operator_accepts_the_loss` has one more assertion.

## Attack

A second trial got no wrong answer from 11 odd values of `--node`.

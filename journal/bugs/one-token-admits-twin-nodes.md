# One token admitted two hosts as the same node

## How it showed

By reading: both had the same serial, so neither shut the other out, and both could vote.
The record does not say who found it.

## Cause

The log did not record the enrolments of nodes.

## Fix

It does now, and refuses a token whose serial is not above the name's last.

## Cost

A `join node` that fails after its enrolment needs a new token.

## Test

`one_token_admits_one_node_of_a_name`.

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

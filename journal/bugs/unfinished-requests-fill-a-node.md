# Unfinished requests filled a node

## How it showed

In outside testing, a project opened 600 connections, and sent all but the last byte of a body of 2 MB on each. A minute later the node still held 1.3 GiB for them.

## Cause

Only a request's head had a time limit, and nothing counted connections or bodies.

## Fix

Each admin has an allowance at each node: 1,024 connections, and 32 MiB for the bodies of its open requests. A body takes its share before it is read, and must arrive within 30 s.
One allowance for the whole node would have let a tenant keep the operator waiting.

## Cost

A node's memory for requests still grows with the number of admins that misbehave at once.

## Test

`unfinished_bodies_hold_up_only_their_own_admin_and_only_for_a_time`, `an_admin_with_too_many_connections_keeps_out_only_its_own`

## Attack

A tester did the same from the other side: 98 lists of disks that it never read held 1.2 GiB. So large answers now have an allowance too, which each holds until its connection ends. A long list counts as an eighth of it, and a list of disks with the longest labels can hold six times that.
Test: `an_admin_gets_no_more_large_answers_until_it_has_read_the_others`.

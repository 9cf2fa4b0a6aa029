# A rebuilt host was emptied and exited, for the removal of the host before it

## How it showed

One host of three died and was removed. It was rebuilt, and joined under its name with a new token and an empty folder. It served for a while. When a fourth node joined, it lost its slots and exited.

## Cause

With no other node to take them, the removed node still had slots. So its return counted as a rejoin, which kept the removal, and not as a new join, which ends it.

## Fix

An arrival with another drive, and a credential from after the removal, ends the removal in both cases.

## Test

`a_removal_that_waits_for_another_node_ends_when_the_host_is_rebuilt_and_enrolled_again`

# `node add` refused the name of a removed node

## How it showed

Found by a trial of the operator's tools, on real processes. The command said that there was such a node already. `token create --name` worked.

## Cause

The preview of a join refused every name that the state lists, and it goes on listing a removed node.

## Fix

The preview accepts a removed node that has no slots left, as the join does. `--wait` waits for the new node, and does not take the removed one for it.

## Cost

None.

## Test

*cluster* `a_node_is_added_under_the_name_of_one_that_was_removed`

## Attack

A second trial added three such names with the old host restarted, and got no wrong answer.

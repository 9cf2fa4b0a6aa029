# A node joined with a mistyped zone, and nothing said so

## How it showed

An expected failure had shown it, and a review found that no document did. `join node --zone rakc-1` made a new zone, so two copies could lie in one rack.

## Cause

A host that joins knew nothing of the cluster's zones.

## Fix

It is now [told them](three-copies-on-one-host.md#nodes-of-one-host-with-different-addresses), and says that its zone is new, beside which. It cannot refuse, since every rack has a first node.

## Cost

None. A join with `--credential`, or through a node of 0.2.0, makes no remark.

## Test

`a_node_that_joins_with_a_mistyped_zone_is_told_that_it_is_new`

Superseded by [format 4](../format-4.md).

# The hold on the format lapses with its one node

## How it showed

An independent test of format 3 put `hold_format = 1` on one node, as the guide said, and kept that node down until its slots had moved. The format rose, and 0.2.0 no longer started.

## Cause

The hold lives only in that process's reports, and a node that is out and has no slots is not awaited.

## Fix

The format waits for every node that has not been removed. `UPGRADING` names it. So a node of 0.2.0 also [no longer returns to a later format](old-node-returns-after-the-rise.md).

At first only the guide changed, and said to set the hold on every node. An event could record the hold, but 0.2.0 could not decode it.

## Cost

A dead node holds up the format's rise until `paddock node remove`. A standalone gateway that is stopped is no member, and holds nothing back.

## Test

`the_format_waits_for_a_node_that_is_out_until_it_is_removed`.

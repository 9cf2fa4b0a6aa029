# The hold on the format lapses with its one node

## How it showed

An independent test of format 3 put `hold_format = 1` on one node, as the guide said, and kept that node down until its slots had moved. The format rose, and 0.2.0 no longer started.

## Cause

The hold lives only in that process's reports, and a node that is out and has no slots is not awaited.

## Fix

The guide and the changelog now say to set it on every node.

## What remains

The product is unchanged. An event could record the hold, but 0.2.0 could not decode it. Awaiting every node that is out would let one dead host hold up each upgrade. Neither was tried, and no test shows the case.

# A flattening gave up a block that a replaced drive still had

## How it showed

Two copies of a block in a clone's base had rotted, and the node with the third was down until its slot had moved. Status said to start that node. `disk flatten` succeeded meanwhile, and the clone's block was `EIO` for good, although the node came back intact.
An independent test of the operator's tools found it on real processes, in three of three runs.

## Cause

A flattening waited for the slot's replicas and home drives. After the move the absent drive was neither. So the flattening copied a mark into the clone's slot, to which no old copy of the base is ever offered.

## Fix

A flattening takes a block for lost only once every drive is up or given up, and has been so for four leases. A returned drive offers its old copies in that time.

## What remains

No event says that a drive has made its offers, so the four leases are a guess. A drive with very many old copies, or a paused recovery, can need longer.
Never copying a lost block would need no guess. But a flattening copies even what the clone has overwritten, so it could then never end.

## Cost

A flattening that meets a lost block waits for four leases, and for every absent drive of the cluster. Others do not wait.

## Test

`a_flattening_gives_up_no_block_while_a_drive_that_was_replaced_may_have_it`.

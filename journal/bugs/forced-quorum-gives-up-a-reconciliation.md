# A hidden block can show after a forced quorum gives up a reconciliation

## How it showed

In a story. A gateway hid a block on a replica, which was then [left out](snapshot-cannot-be-read-while-a-replica-is-away.md), and another host read the clone. Six of seven logs were lost, and the forced one ended before the reconciliation did.
The layer was reconciled anew with all three replicas, and the clone then read the hidden block.

## Cause

Only the log says that a replica is left out. A reconciliation that hears all three replicas keeps the highest version that any has.

## What was tried

Nothing was built. A reconciliation could outrank a version that only one replica has. But the drives look the same if that is an acknowledged write whose second copy was lost unnoticed, and that write would then be destroyed.
The other way is to record the decision on the drives before anybody reads, which needs a new kind of record in the store. [Exclusions](../exclusions.md) have the same gap.

## Cost

None

## Test

*sim* `a_hidden_block_stays_hidden_although_a_forced_quorum_gives_up_the_reconciliation`, which is expected to fail.

# A hidden block showed after a forced quorum had given up a reconciliation

## How it showed

In a story. A gateway hid a block on a replica, which was then [left out](snapshot-cannot-be-read-while-a-replica-is-away.md), and another host read the clone. Six of seven logs were lost, and the forced one ended before the reconciliation did.
The layer was reconciled anew with all three replicas, and the clone then read the hidden block.
Found by an attack on [another fix](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Cause

Only the log said that a replica is left out. A reconciliation that hears all three replicas keeps the highest version that any has.

## Fix

As [for exclusions](forced-quorum-gives-up-an-exclusion.md): a replica answers a read of such a snapshot, of its clones, or of a disk that was rolled back to it, only once its store has recorded the reconciliation's end.
A forced quorum that gives that entry up then finds two untrusted stores, and the slot waits for `accept-loss`. Layers that only nodes' own gateways wrote need no record.

## Cost

Eight bytes for each such layer in the state. A replica's first such read waits for one commit, and so for space if its file system is full. While a replica is absent and a layer is being reconciled,
a replica that is behind the reader in the log catches up before it answers. A forced quorum that gives up such an entry distrusts those stores as a whole.

## Test

*sim* `a_hidden_block_stays_hidden_although_a_forced_quorum_gives_up_the_reconciliation`. The wait of a replica that is behind has no test of its own.

## Attack

The story now goes on to accept the loss. The running clone gets an error, the snapshot is marked as having lost data, every quorum shows one content, and an acknowledged block is still there. The hidden block may be that content.
A new story shows that no loss is reported if no read has relied on the entry. Nothing was found.
Only read: a read that the left-out replica itself answers, a log that ends between the reconciliation and the inspection's end, and a coalesce or a flattening in the entries that are given up.

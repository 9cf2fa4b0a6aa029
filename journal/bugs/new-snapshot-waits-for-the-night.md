# A new clone waited for a whole night of snapshots

**Found by** outside testing.

**How it showed.** After `disk snapshot --all`, a new clone's first read waited 76 s beside 20,000 disks, and 646 s beside 200,000. There each node grew to 3.2 GiB.

**Cause.** A node began all its reconciliations at once, and served their steps in order. It did not know for which of them a reader waited.

**Fix.** [Transfers take turns](../transfers-take-turns.md), and those for which the state shows a reader have a queue of their own.

**Cost.** While readers wait, a node's transfers may take twice their former share of the drives. The runner of backups opens a snapshot once more if it has to wait for it.

**Tests.** The stories in `nights.rs`, and `core/membership/tests/node_jobs.rs`.

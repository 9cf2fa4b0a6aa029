# A shard without a runner, and a chain that had missed a change, went unnoticed

## A shard whose runner never started

With `shard = "1/2"` on one host and nothing on the other, half the disks had no backup, and `paddock status` said nothing. The cluster misses only a runner that has reported once.

Each runner now announces the next shard, unless the cluster knows that one already. Announcing all would take 64 requests for eight shards, and one is enough: the first shard that is missing follows one that runs.

Test: *cluster* `status_misses_a_shard_whose_runner_has_never_started`.

## A chain that differs from the next full backup

That branch had no test. It marked the chain as damaged, but such a chain reads back without a fault. So `verify` called it good and removed the mark, and `restore` never looked at marks.

The chain now gets a mark of its own, `differs`, which only goes with the chain. Its diffs fail `verify` and `restore`. They may be all that is left, so the error names the object to delete in order to restore them anyway. Its full backup stays usable.

Test: *cluster* `a_chain_that_has_missed_a_change_stays_damaged_and_its_diffs_are_not_restored`, with an exporter that lies, since we know no real cause.

# A kill or a clean stop during a rejoin left an intact drive unproven

## How it showed

Twice, with no loss of power, slots waited for `accept-loss`. One node had come back with an old drive, and another had been killed or stopped just after its start.
Found by [a check of the promises](../promise-checks.md).

## Cause

A note or a closed drive proves only the rejoin that the drive has recorded. From the moment when a process proposed its rejoin until its drive had recorded it, the process could leave neither.
That took a round of consensus and a commit, and as long as the voters had no quorum. A clean stop in that time did not close the drive either.
The next process was then unverified, and if its verifier had lost data the slot needed the operator.

The old note could not simply be believed. The process might have acknowledged writes, and its drive then have gone back to before the rejoin.

## Fix

A node now stores no gateway's write until the log has a watermark of its new rejoin, as was already so for reads. A report of a rebuild or a verification logs one too, like those of a catch-up and a backfill.

So if the log has none, nothing relies on what the node has stored since that rejoin. Its drive is then as good as the one that it rejoined with, whose watermark is in the log. If that one was unverified, this one stays so.
If the log has one, the process had written its note first, and could close the drive. No moment is left between the two. After a forced quorum the log may have lost that watermark, so the rule does not apply.

## Cost

After a rejoin, writes to that node wait for one more entry of the log. A guest notices that only if another replica is absent.

## Test

`a_node_that_ends_in_the_moment_of_its_rejoin_stays_verified`, `a_node_acknowledges_no_write_until_the_log_has_a_watermark_of_its_rejoin` and
`a_drive_needs_no_proof_until_the_log_relies_on_something_that_it_has_stored_since_its_rejoin`. The simulator no longer excuses this wait.

## Attack

Resyncs, backfills, hints, reservations, pruning and reclaiming were read for anything that relies on a node before its rejoin's watermark is logged. Nothing was found.
But one moment was left, in which [the next process logged that watermark](kill-while-a-rejoin-is-recorded.md). That is fixed.

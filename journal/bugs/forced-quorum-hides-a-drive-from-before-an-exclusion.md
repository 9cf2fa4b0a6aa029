# After a forced quorum, an exclusion ruled out the last copy of an acknowledged write

## How it showed

In a story. A replica was excluded, both other drives went back to before a write, and the operator forced a quorum whose log had the exclusion. A read returned the older data.
Found by an attack on [another fix](exclusion-rules-out-the-last-copy.md).

## Cause

Two fixes met. One [distrusts a drive that lacks the record of the departure](exclusion-rules-out-the-last-copy.md). The other [believes no record from before a forced quorum](old-drive-matches-a-forced-log.md), and so the first was skipped then.

## Fix

The check goes by the drive's own record in every era. A forced quorum can make a record count for too much, but a missing one still shows that the drive has gone back.

## Cost

None.

## Test

*sim* `a_forced_quorum_does_not_hide_drives_that_have_gone_back_to_before_an_exclusion`, with a mutant.

## Attack

By reading only, and nothing was found. A drive that skips the check is proven for the forced log's last rejoin, or has not served since that.

# Two bad sectors in the last commit lost an acknowledged write silently

## How it showed

After a power cut, two sectors of the last commit were corrupted. The node started without that commit, and a read returned the older data.
Found by the outside check of cdf07e0.

## Cause

A power cut may drop the commit marker. Recovery then cannot tell a corrupt last commit from a torn one, and the cluster trusted the drive.

## Fix

The store need not tell them apart. After a loss of power no drive is proven, so it is verified against the other replicas under [the rejoin rule](../../docs/design.md#the-rejoin-rule).

## Cost

None beyond [those of the rule](one-old-drive-gives-a-stale-read.md#cost).

## Test

`right_although_corruption_of_the_last_commit_passes_for_a_torn_write`

## Attack

With unproven drives counted at once, the story fails with a stale read, so it does depend on the fix.

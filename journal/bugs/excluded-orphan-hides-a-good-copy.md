# A read returned older data, because an excluded orphan write hid a block's good copy

## How it showed

By reading, and then in a story. A and C had a sealed block, which B had missed. C was [excluded](../exclusions.md), with an orphan write over that block, and A's copy rotted. The read returned B's older data.
Found by an attack on [another fix](reads-cause-a-bulk-catch-up.md).

## Cause

Only A showed the damaged version, so the read took it for an orphan write, and undid it. Without that, the read would have failed, and the consistency check would have stored the block as lost.

## Fix

A sealed version is no orphan while an excluded replica's answer may hide it. If it has no good copy, the gateway reads the layers under the top one, as it reads a clone's base.

## Cost

One more read before such a block counts as lost.

## Test

`a_damaged_sealed_block_is_not_undone_because_an_excluded_orphan_write_hides_its_second_copy`.

## Attack

Only read, and nothing was found. Followed through: a sealed layer of which the first replica is left out, a clone whose base shows through, a coalesce into the top layer, and the check's own restamp.

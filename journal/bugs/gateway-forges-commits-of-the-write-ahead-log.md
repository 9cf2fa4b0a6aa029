# A gateway forges commits of the write-ahead log, and erases other hosts' disks

## How it showed

A hypervisor wrote only to its own disk. After the nodes had restarted, another host's disk read as zeroes. A variant made a node panic at every start.
Found by the outside check of cdf07e0.

## Cause

The key of a frame's checksum followed from the store's id, which every reply shows. Guests' data lies unescaped in the write-ahead log, and recovery searches
the log's old contents for frames. So a block could be a valid commit of a coming segment. Recovery also trusted whatever a valid frame said.

## Fix

Frames are keyed with [a secret](../keyed-checksums.md) that is drawn when the store is formatted, and never leaves its superblock. The id stays public.
Recovery validates every record and commit before it uses it, and refuses a store that contradicts itself without writing to it.

## Cost

The same change of format as for the checksums of blocks.

## Test

`a_gateway_cannot_forge_a_commit_without_the_store_s_secret` forges with a twin of the store that has its id, settings and history. It also shows that the attack
succeeds with the secret. `recovery_never_panics_even_at_nonsense_with_valid_checksums` alters frames and gives them valid checksums again.

## Attack

Followed the secret from where it is drawn to the superblock, and found no reply that shows it or a checksum. The test fails if the hash ignores the secret.

# Clones in the trash keep their origin from a snapshot

An independent test of the CSI driver snapshotted a volume, cloned that, and deleted both, 257 times. The last snapshot was refused, with advice about snapshots and clones although none was listed.

A clone in the trash can be restored, so it keeps its layer, and each such layer counts. The refusal now names the trash.
The rest is open, and no cure was built. Leaving those layers out would change what an old event does, and let a disk's chain of layers grow without bound. Purging them early would break the promise of the trash.

`clones_in_the_trash_do_not_keep_their_origin_from_a_snapshot` is expected to fail.

# A migration's destination read past the orphan write of a source that had died

## How it showed

Found by a fresh seed, 450007765 at 97d92ebb. A host lost power with a write on one replica alone. Its next process found the guest gone, and released the disk. The disk was then migrated, and the destination read the block without the write.
After the destination's first write elsewhere, the block had the orphan's data.

## Cause

A disk becomes unclean when its attachment is replaced, and the release left the dead process attached. A destination needs no drain once the source has no claim, and read the clean disk from a quorum.

## Fix

If the destination has a claim, the source has none, and another process is still attached, that attachment is fenced. The disk is then unclean, so the destination attaches it and settles what it reads.

## Cost

One consistency check in that case. It also comes, needlessly, if a node has the disk attached in the background just then. A source that closes in order has detached the disk by then, and costs none.

## Test

`a_destination_settles_what_it_reads_although_a_source_that_has_died_is_still_attached`, with a mutant, and `a_destination_settles_what_it_reads_although_its_own_predecessor_is_still_attached`.

## Attack

On real processes, a trial staged the bug at 97d92ebb, and at 7406a7ea the reads agreed, whether the destination opened the disk before the crash or after it, and also after `--cancel`. 54 ordinary migrations had no error.
But at 7406a7ea a migration to the dead source's own host still gave a block that changed between two reads, in 3 of 3 runs, since the fence compares hosts and not processes. It now compares processes, and the trial's script behaves.
At b65583a3 another trial ran that case on real processes, with seven variants: further restarts, a reopening, `--cancel`, `--finish` and other destinations. The reads agreed in one run of each, and the case itself still failed at 7406a7ea.
54 rounds of `disk migrate` among gateway restarts, most to the disk's last host and each after `readmit --force`, had no error or old read.

# Probing the catalogue, revisions and backups

Revisions, coalesces through aliases, clones of disks in use, the trash, groups of snapshots, piped backups, object maps,
NVMe/TCP and limited credentials arrived together. Each had its own tests. This entry records a search for faults between them.

## What was found

| Finding | Found by | Outcome |
| --- | --- | --- |
| A clone beyond a purged clone read its image's later data, or hung. | reading, and then the random mix | mended |
| A clone that waited for its origin could get half of a diff. | reading | mended: `apply` is refused meanwhile |
| An import removed another project's import of that name, if that was not connected. | reading | mended |
| A project's credential got `forbidden` for a snapshot of disks that it cannot see. | commands by hand | mended: it gets `no_such_disk` |
| After a forced quorum that gave up a swap of names, a guest reached the other disk. | a story | a stated limit |
| A guest got `ENOSPC` while the trash had space to give. | commands by hand | a stated limit |

### The wrong read

A gateway starts a read again when its disk or any base is revised. It found the bases by going from each disk's top layer to
the next disk. But purging gives a disk an empty top layer that lies on nothing, so the search ended at the first purged clone.

Take an image, its child, a purged grandchild, and a clone of that. The clone's read is on its way to the image. The child's flattening ends,
and the image's snapshot is removed, so that its layer's id now means a later snapshot. The replicas refuse the read's old revision.
But the gateway did not start again. It repeated the request with the old id and the new revision, and got the later data.
A flattening starts again by the same test, so it could have stored such data for good.

If the id had become an alias instead, every replica refused the read for ever. The random mix met a hang of that shape.

The search now goes from layer to layer, as the read itself does. The other walks through bases already did.

### The two limits

**A swap of names.** The entries that are given up include the guest's attachment. Its gateway may have restarted too, so nothing
tells that guest from a VM that has just been started. Refusing every unknown client after a forced quorum would stop all VMs for a rare
case. So the promises state the limit, and the runbook says to stop such a VM first. A token is refused, since its issue was given up.

**The trash.** On drives of 256 MiB, with 160 MiB in the trash, a guest wrote 160 MiB in a second, and 8 of its 16 writes failed.
The trash was purged some seconds later. The slack is a quarter of a drive, which takes over a minute on one of 1 TB at 3 GB/s.
Making such writes wait for a purge was not tried.

## What was run

The audit's `catalogue_in_a_random_mix` is the random mix. Two exact models give commands on two gateways, and check every read and block status.
A bystander reads another disk during each command. Clones and groups are taken under a stream of writes, and must have a prefix of it.
Meanwhile zones and gateways are killed, stopped and paused, nodes are wiped, and waves begin and end.
These runs had the mix alone, without the audit's usual guests, on three cores of a very busy machine.

| Cluster | Seconds | Checks of a disk | Clones | Groups | Restored pipes | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes, no faults | 120 | 3,005 | 60 | 60 | 27 | passed |
| 6 nodes | 180 | 4,038 | 57 | 65 | 58 | passed |
| 6 nodes of 2 drives | 240 | 3,709 | 69 | 64 | 52 | ended by a bug of the model, which checked a disk that it had removed |
| 3 nodes, with longer chains and reused names | 300 | 6,706 | 150 | 81 | 43 | the hang |
| 6 nodes of 2 drives, likewise | 400 | 8,167 | 229 | 108 | 53 | passed |
| 3 nodes; only groups and clones, during 277 migrations, while the leader was killed or paused | 200 | 843 | 132 | 132 | 0 | passed |

After the fixes, the mix passed on 3 nodes for 300 seconds with faults and for 240 without, with 12,670 checks and 334 clones.
The whole scenario passed too, with 68,720 requests of its guests. The hang had come only once, so the story is the evidence for its fix.

About 40 commands with a project's and a read-only credential showed or changed nothing beyond their limits.

The following were only read, and showed no fault: late writes across an NVMe reset, pending clones during `accept-loss`,
and a drive that is away across very many coalesces.

Two guesses were wrong. An attachment in the very entry of a seal would let a clone of an idle disk miss writes, but an entry begins
at most one generation. A flattening could miss an object that its base's own flattening moves, but it lists from the bottom up.

# Moving in

A user of Ceph could not copy a disk ahead and top it up: `disk import` and `apply` recognised the exports of `rbd`, and refused them. Any format but raw needed `qemu-img convert -n`, whose half-filled disk looks finished.

## Options

| Question | Option | Why, or why not |
| --- | --- | --- |
| How is a running VM moved? | Read through to an outside parent, as Ceph's live migration does | Every read, snapshot and diff would depend on an unreplicated source. Not built. |
| | **QEMU's mirror** | It needs no code. A test now moves a guest's disk out and in with `virsh blockcopy`. |
| How are Ceph's diffs read? | As a backup's `Changes` | Those are whole blocks in order, for their checksum. Ceph's begin at any byte: one of ours starts at 8,390,386. |
| | **A reader of their own,** with the same marks, checks of the base and undoing | The snapshot gets its checksum when it is first exported. |
| How does an image bring its snapshots? | One unfinished disk | Its first snapshot finishes it, and changing that needs a new rule in the log. |
| | **Under another name until it is whole** | A kill leaves a disk whose name says that it is partial. |
| What shows that a diff of Ceph fits? | Demand `--force`, as for our own unchecked diffs | Every top-up would carry it, so it would guard nothing. |
| | Refuse if another disk has a snapshot of that name | Each diff would list 200,000 disks, and a fleet's usual naming would always be refused. [It was built later](bugs/diff-of-another-ceph-image.md). |
| | **The snapshot's name, that the disk is unchanged since, and its size** | `rbd import-diff` checks less. The file has nothing more to check. The command says so, the base stays as a snapshot, and the guide puts the image's name into each snapshot's. It is listed as a way to lose data. |
| How are an NBD export's holes found? | Ask first, and then open it for the data | `qemu-nbd` ends when its first client leaves. |
| | Structured replies on the data's connection | A second parser of replies, for one case. Not built. |
| | **A second connection, if the server says that it takes one** | `qemu-nbd` by default accepts it and never answers, so the flag decides. Without it the holes are read. |

## Checks

The tests' files were written by Debian's `rbd` 16.2.15, and the disks are compared with the checksums of its raw exports.
Against a running Ceph, a disk of 512 MiB was topped up with 5,000 writes at random bytes and a discard, in 0.6 s, and a striped image was imported. Both had Ceph's checksum.

These are seconds for 512 MiB of random data, in two runs of a development build on a machine with a load of 60 to 100. They show only that no source is far slower than another.

| A raw file | A file of `export-diff` | Its pipe | `qemu-nbd` |
| --- | --- | --- | --- |
| 2.7; 1.3 | 1.4; 1.5 | 1.7; 1.8 | 1.6; 1.7 |

No VM was moved live from a running Ceph, and `qm disk move` was not run.

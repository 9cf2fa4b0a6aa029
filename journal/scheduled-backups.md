# Scheduled backups

## The problem

Backups were three shell scripts in the manual. They had destroyed or spoilt backups in four ways: [a repeated night](bugs/repeated-night-destroys-backups.md) overwrote one, a repeat removed later snapshots, [a snapshot's name](bugs/nightly-job-builds-on-another-snapshot.md) passed for its contents, and a killed restore left an earlier night under the wanted name.
They had no schedule, retention or alert. The rules that replace them are at the top of [the crate](../runtime/backup/src/lib.rs).

## Decisions

Only the chosen option of each was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What is encrypted | One stream for a point, which one core would have to compress and encrypt. | Each object by itself, with its own name inside. |
| How an object is checked | A list of hashes in the manifest, which would have a gigabyte for a disk of 64 TiB. | `age` authenticates it, and the stream's checksums chain it to the others. The manifest has only counts. |
| The kind of key | X25519, which Debian's `age` reads, but which the library deprecates. | The post-quantum kind. It costs 1.5 KiB an object, and needs `age` 1.3 for a restore by hand, which we tried. |
| When data is read back | After each upload, which doubles the traffic and reads a folder's cache. | Before an older chain is deleted, since only then does it matter that no other copy is left. Each night checks only counts and lengths. |
| Uploads without a manifest | Deleting them after a week. A listing that omits a manifest would then delete a backup. | A failed upload deletes its own. A killed one's stay until an operator asks. |
| A runner that adds a diff while another prunes its chain | Locks, which outlive their holders. | The pruner marks the chain as closed and lists again. The other writes its manifest and lists again. One of them sees the other. |
| A restore | Applying each diff in turn, which needs a draft and a renaming. | A merge into one import, which the cluster undoes if it fails. It checks every point's checksum in one pass. |
| A dead runner | Heartbeats, which alarm at every reboot and fill the audit log. | The runner says until when no disk is overdue. |

## What we had wrong

- **Retention by count could be flushed.** The first runner stored every new snapshot that had the policy's name. A project's credential can take such snapshots, or remove the runner's, so a thief could have replaced a month of backups within an hour. We found that by reading. A period now gets one point.
- The first chain is shortened by the disk's id, to spread the full backups over the nights. A point from `now` switched that off, which the test of retention showed.

## Speed and memory

500 MiB/s on four cores allows 8.2 processor seconds for a GiB. The design went by rough rates for one core. No stage was timed by itself, and this table was drawn up after the first measurement:

| Stage | GiB/s | Seconds for a GiB | Threads |
| --- | --- | --- | --- |
| The gateway's socket, and three copies | 2 | 0.5 | two |
| Two or three passes of XXH3 | 4 | 0.25 | one |
| `zstd` at level 1, on data that does not compress | 1.5 | 0.7 | all |
| ChaCha20-Poly1305 | 1.3 | 0.8 | all |
| SHA-256 for S3's signature | 1.5 | 0.7 | all |
| Sending, or writing a file | 1.5 | 0.7 | all |

That sums to 3.7 s for S3 and 3.0 s for a folder, and the first measurement gave 3.7 to 3.9, and 2.9. A folder's first run took 6.3. So the cores allow about 1,100 MiB/s, which a folder reaches.

| Change | Before | After |
| --- | --- | --- |
| Reuse a download's buffers, and use eight threads for files (bc02b292): memory for a chain of 31 points, in one run each of a debug build | 554 MiB | 319 MiB |
| 24 objects of 4 MiB in flight, in place of 8 of 8 MiB: a full backup to S3, three runs | 328 to 340 MiB/s | 501 to 674 MiB/s |

We had not expected the second limit: the runner was two thirds idle, waiting for a server that takes each object at about 40 MiB/s. The two changes within each row were not measured apart.

In both benchmarks the first restore on a fresh machine reached only 303 or 334 MiB/s, while the runner used one core. We suspect that the nodes were touching fresh memory, and did not look.
In one night of six a guest stalled for 102 ms, in the run in which the machine waited longest for its host's processors. The cause was not found.
[The benchmarks](earlier-benchmarks.md#scheduled-backups) have all figures. Memory was measured only up to 4 GiB of data, and for one large disk at a time. By design, nothing grows with the disk, since its map is read in pieces.

## The seam for mirrors

`paddock_backup::Cluster` is all that the crate knows of disks' data, `Merge` joins a full backup with its diffs, and a manifest has a version. Nothing else was built for them.

# Attacks on mirrors and pools

Mirrors, pools, the import from Ceph and a disk's page were tried from the manual, by a tester who had written none of them, on clusters of three to seven nodes on one machine. The attacks on mirrors also drew on their code. The store was always a folder.

## What broke

| Attack | Result | Now |
| --- | --- | --- |
| Rename a rehearsal's clone in order to keep it, and end the rehearsal. | The clone and its snapshots were purged. | A clone without the suffix is spared. |
| With a project's credential, name a snapshot like the term's last point. | The standby showed no lag for ever, and a promotion without `--force` lacked the later writes. | Such a snapshot is no point, and `demote` asks for its removal. |
| Take the store's folder away. | `promote --force` failed before it had looked at anything. An empty mount point had worked. | A mirror's missing folder looks empty. |
| Roll a standby back, or let two programs apply one full copy. | The standby never followed again, and a planned move failed. The gateway's refusal was not among the codes that ask for a full copy. | It asks for one. The second program looks at the disk again once it has it. |
| Remove the snapshot of a standby's point. | Status showed no lag for a group that nothing could promote. | It lags. |
| Rehearse a second time. | The old clones were offered as if they were new. | The command says so. |
| Name a project's lone disk like another's group. | It joined that group, where a disk that cannot be read holds up all. | Its group has the project's name too. |
| Rename or remove a lone disk. | The manual said that its old copy is not promoted. | [Cured later](bugs/mirror-misjudges-a-group-without-disks.md) |
| Promote beside a group that never arrived. | Nothing names it. | [Cured later](bugs/mirror-misjudges-a-group-without-disks.md) |
| Export a demoted disk, to compare the sites. | Its site did not follow. | [Cured later](bugs/export-stops-a-demoted-site.md) |

The stuck standby was found by a random run, in each of its first three seeds. That run writes, trims, grows, rolls back, clones, renames, swaps, regroups and removes disks beside two to four runners, which it kills. Then it moves the mirror, often killing the commands first, and compares every disk.
In those runs nobody had rolled a standby back. From the disk's snapshots and the audit log we infer that a second program began the same full copy from an older base, and that its failure rolled the disk back to that. The test covers only the operator's roll-back.
With the cures, two of those seeds made 15 moves in 100 s, and no disk differed. Three of their promotions were first refused, and succeeded four seconds later. The third seed gave up at its second refusal, when one disk had needed a full copy for two points. Its standby caught up once the runners ran again.

## What held

- **Forced promotions.** A guest counted on two disks while runners were killed and paused, gateways and nodes were killed, and backups were taken at both sites. In 37 promotions under that guest, each state was one moment, and each `diverged` snapshot had every answered write. About a third were taken back. The backups ran only beside the last 21.
- **Slips.** Each command was run twice and at the wrong site. `demote` at a standby and `promote` at a source change nothing and succeed, as a repeat must, so only their table shows the slip.
- **Mirrored disks** that grew, were rolled back, went to the trash and came back at either site, or left a group and returned two moves later. An emptied store.
- **Pools beside mirrors.** With one pool of the source dead, the other pool's group kept its lag, and the move was refused until the pool was back. With the standby's pool full, `--force` gave the last whole point. We did not try more stalled groups than a runner has workers.
- **Pools.** A pool's quota held against creating, growing, cloning, importing and labelling. A pool that only a clone still read could not be removed. Two nodes changed pools, and one was killed, beside guests that verified their data: no error, and no request over 11 ms. A full pool failed only its own disks.
- **Ceph.** Diffs of Debian's `rbd` went onto a disk that was limited, mirrored, in a second pool, and grown. One was cut short, one was killed and two were repeated. Each result had the image's checksum, and so had the standby at the end.

## Finding a slow VM

Of three guests, one wrote 30 MiB/s and one was at its limit. `top --sort bytes` and `--sort limited` named them at once.
Then two of the three nodes were paused for three seconds. `top`, `disk info` and the page all showed the stall, but none explained it: a pause within the lease is no event. The page offered two joins from two minutes earlier, which is [open](../docs/known-issues/misleading-answers/disk-page-misses-a-short-hang.md).

Not tried: a mount that hangs, and the live move. S3 and imports over NBD [came later](attacks-on-mirrors-through-s3.md).

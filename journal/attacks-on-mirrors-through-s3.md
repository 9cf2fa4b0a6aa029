# Attacks on mirrors through S3, and on imports over NBD

A tester who had written none of this drove two clusters of real processes, with SeaweedFS as their store, and compared every disk byte for byte. All ran on four cores of a machine with a load of 100 to 170, so no time here says anything about speed.

## What broke

| Attack | Result | Now |
| --- | --- | --- |
| End a group, move the mirror, and create a group of the same name. | A split that no command could end. | [It begins the next term](bugs/mirror-misjudges-a-group-without-disks.md). |
| Change a disk's group between two forced promotions. | `rejoin` named an older snapshot as the one with the disk's data. | [It takes a new name](bugs/rejoin-names-an-older-snapshot.md). |
| Change a disk's group just before a move. | The disk left its group during `promote`. With two disks, that would have opened one without `--force`. | [Each attempt checks the group](bugs/mirror-misjudges-a-group-without-disks.md#a-disk-that-went-during-a-promotion). |
| Serve the import's second connection another image. | The import skipped data, and succeeded. | [Another size is noticed](bugs/import-believes-another-export-s-holes.md). |
| Call data a hole, or cut the file short beneath `qemu-nbd`. | The import has zeroes, and says only that it was not verified. | [Open](../docs/known-issues/lost-data/import-takes-a-damaged-image.md). Such a server could as well send zeroes. With `--sha256`, the holes were read and the disk was right. |

## Random moves

Each site had two pools and two runners, of which one was killed or paused about every second. Between moves, the run wrote, zeroed, grew, renamed, regrouped, rolled back, removed and untrashed disks, and backed them up and restored them.
It also killed nodes, killed and restarted gateways, began the conversion of drives, and paused the store. `demote`, `promote` and `rejoin` were each killed up to twice first. After a forced promotion, each group had to be as at one moment, and each `diverged` snapshot had to have the last write.

| Run | Planned; forced | Result |
| --- | --- | --- |
| seed 1, before any cure | | the split, after 147 s |
| seed 1 | 15; 7 | no difference |
| seed 11, which also killed SeaweedFS, deleted all objects of one kind, and put an old copy of the store back | 8; 7 | no difference |
| seed 2 | | the older snapshot, after 265 s |
| seed 2, with that cured | | the disk that left its group. The run then ended on its own mistake: it restored under a name that was taken. |
| seed 3 | 3; 3 | no difference; one promotion was refused until a full copy had arrived |

The last cure came after all of these runs, and has only its test.

## 600 disks

The benchmark, with 4 KiB a second for each disk and three nodes at each site, changed roles at the first try, and read back no wrong answer. Another run moved 600 disks in 300 groups six times beside both services, and compared all after each. No command had to be repeated.
`demote` took 23 to 117 s there, and `promote` 16 to 43 s, with the cores full. A profile showed no single cause. The admin API's router is built anew for each connection, which was not looked into.

The `EIO` that [a promotion once got](mirrors.md#what-we-had-wrong) did not come back in any command's answer or in those services' logs, so it is still unexplained. A command now repeats such a step in silence, so it may have occurred.

## What held

- **No store.** `promote --force` gave the right data if the server refused connections, lacked the bucket, refused the keys, or said nothing. The last took 30 s.
- **Backups and a mirror of one disk** in a second pool, through a restart and a kill of the gateway, a node's kill, a loss of power at the voters and the gateway, growth, a rename, the trash and the start of a drive's conversion. The standby and the newest point were right after each, and all 13 points restored on a cluster without that pool.
- **NBD servers** that died between replies or within one, shut down, answered twice or under another handle, or spoke the old protocol left no disk. Nor did one that takes at most 64 KiB at once, which therefore cannot be imported. Maps that were empty, overlong, split, cut off or refused gave the right disk.
- **Ending a mirror** by hand, with both copies in use afterwards. A command for it was not built, and the guide has the steps.

## Rot in a backup

The runner already reads each chain back within a week, by default. Reading all of it each night [would cost six times as much](bugs/backups-build-on-rot.md), and would still leave a night. So the default stays, and so does the known issue.

# A mirror's point lacked a disk of its group

The benchmark of mirrors demotes its groups while the runner is sending. With 48 disks on three cores, three of five runs ended with a promotion that was refused, since the standby had asked for a full copy of one disk.
We first suspected a wrong checksum. The runner's log did not say why a diff does not fit, and once it did, the standby turned out to lack the diff's base, always on a group's first disk.

After taking a point, the runner looked its disks up one by one. If the demotion came between two of them, only the later ones had the group's newest mark, so only those counted as members. The point was sent without the others, and the standby took it for whole.
A forced promotion at just that point would have left those disks out. No release had this.

The runner now looks the disks up until two rounds agree, and sends nothing for a demoted group unless it has as many disks as its mark says. The second rule has a test. The race itself was only seen, and then no longer seen, in the benchmark.

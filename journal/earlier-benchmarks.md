**Superseded by [the benchmarks](../docs/benchmarks.md).** This is that page as it was at 72b8e10f. Many of its figures are from overloaded machines, and most of its benchmarks can still be run as shown.

# The benchmarks before the release of 0.4.0

This page has each benchmark's command and its latest figures. **A figure from commit d397aac3 or earlier is marked so.** It was measured with
the former store and replication rules, and may not hold today. [The journal](README.md) keeps every run.
**Every figure for writes is from before a write waited for its seal,** which [makes a lone write slower](cost-of-the-fixes.md).
A column headed *Measured* has the range of [three runs](runs-of-new-features.md) on an idle 32-core virtual machine, with data in memory and a build without link-time optimisation.

The benchmarks are a program of their own, which is not in the package:

    cargo build --release --package paddock --package paddock-bench
    export PATH=$PWD/target/release:$PATH

Each benchmark starts a cluster on loopback, keeps its data under `/dev/shm` unless `--dir` names another place, and removes both afterwards.
`--json` prints every figure, and `--program PATH` measures another build. `--loop` puts the drives on loop devices, and needs root.
Several benchmarks need `fio`, `iproute2`, `nbdkit` or `nftables`. Ceph needs `ceph-common ceph-mgr ceph-mon ceph-osd qemu-block-extra qemu-utils`.

## The load

Operations fall due at random moments, whether or not earlier ones were answered, and latency counts from when each was due. A *stall* is the longest such wait.
A disk has at most 16 requests in flight, as under QEMU. Disks and blocks are drawn by Zipf's law with exponent 0.9. Of the operations, 40% write and 64% are of 4 KiB, and the mean is 19 KiB.

Every read is checked, and an error or a wrong answer fails the command. `paddock-bench load URI...` and `paddock verify URI...` put this load on any NBD exports, and destroy their data.

## A reboot wave

    paddock-bench wave --quick    # 6 nodes, under a minute
    paddock-bench wave --disk-size 64M --away 6s --scenarios stop,kill,pause,lose,join
    paddock-bench suite all       # 30 nodes; needs over 40 GiB of memory

Each run fills 64 disks on 30 nodes in 5 zones, and plays each fault at half of the peak rate, until all data has three copies again.
These are [single runs](wave-stalls.md#the-release-build-on-a-contended-host) of the second command, in turn, on 32 cores. **Their host was contended:** the cores waited for it half as long as they ran, and backlogs built up.

| Longest stall (goal: 100 ms); p99.9 against calm (goal: 2 or 3) | d397aac3 | Now |
| --- | --- | --- |
| A zone is stopped. | 24 ms; 1.3 | 15 ms; 1.2 |
| It is killed. | **127 ms, missed** | **1.3 s, missed** |
| It is paused. | **4.8 s, missed** | **17 s, missed** |
| A node is lost. | **21 s, missed** | **2.1 s, missed** |
| 20 nodes join. | **1.5 s, missed** | **14 s, missed** |

    paddock-bench wave --system paddock,ceph --nodes 6 --zones 3 --gateways 1 --disks 8 --rate 1000 --scenarios stop,kill,pause --runs 3

**Before d397aac3**, on eight cores with one zone of three away for 30 s, Paddock's longest stall was 8 to 22 ms, and that of Ceph 16.2 was 2.1 to 28 s.

## One more failure during a wave

    paddock-bench maintenance --loop --disk-size 64M --away 6s --drive-size 2G    # 30 nodes in 5 zones
    paddock-bench maintenance --loop --disk-size 64M --away 6s --drive-size 8G --nodes 5 --zones 5
    paddock-bench maintenance --loop --disk-size 64M --away 6s --drive-size 2G --zones 3 --failures kill,limp --moments catch-up

Each trial reserves a zone and reboots it under load. A further host is killed, loses power, is wiped or limps, and stays so until the zone has caught up. The last trial wipes two drives of a slot 15 s apart.

The runs on 32 cores had the same **contended** host. On 30 nodes, each of three played one of the `--moments`. The runs on 5 nodes played only some trials.

| | 30 nodes, 32 cores | 5 nodes, 8 cores | Goal |
| --- | --- | --- | --- |
| longest stall in a wave alone | 33 to **389 ms, missed** | 24 ms | 100 ms |
| with a further failure | 14 to 38 ms in seven trials; **0.2 to 58 s in five, missed** | 13 to 22 ms; on 32 cores 14 ms to **23 s, missed** | 100 ms |
| a wave's p99.9 against calm | **2.1 to 17 times, missed** | 1.05 | 1.5 |
| `maintenance begin` returns | 1.0 to 2.0 s; once **6.7 s, missed** | 1.0 to 1.1 s | 2 s |
| copies of a write during the wave | 3.0 | 3.0 | 3 |
| bytes copied for each byte missed | 0.93 to 1.01 | 1.06 | 1.2 |
| two drives of a slot die | no loss; a stall of 0.5 s | not run | no loss |

With three zones, a kill or a limp during the catch-up stalled 30 nodes for 0.8 to 0.9 s. Three nodes, on eight cores, stalled for **1.1 to 1.2 s, which misses** the goal of 1 s.

## A wave among many slots, or many objects

A development cluster has 120 nodes in 15 zones, and 40,000 disks of 50 GiB. One zone is reserved, stopped and started, while 128 disks get 1,000 checked requests a second.
Each range is of three runs on an idle 32-core virtual machine, with data in memory and thin link-time optimisation. No answer was wrong.

| | Measured | Goal |
| --- | --- | --- |
| longest stall | 22 to 43 ms | 100 ms |
| epochs | 8 to 9 | 10 |
| processor time of a bystander's control thread | **0.12 to 0.13 s, missed** | 0.05 s |
| `maintenance begin` returns | 2.9 to 3.3 s | |

With only six cores for those nodes, one run [stalled for 1.1 s](wave-under-overload.md#each-change), and `maintenance begin` took 38 s.

On the idle machine, twenty nodes of 12 drives and 5,000 disks ran with `dev up --pace-as 1000`, and one node had 5,500 slots.
`maintenance begin` took 0.9 to 1.0 s for that node, against a goal of 3 s. In one earlier run on eight busy cores, stand-ins had all seats of a dead node after 3.2 s. A true cluster of 1,000 hosts has seven times as many slots in a wave.

    paddock-bench maintenance --nodes 5 --zones 5 --gateways 2 --disks 16 --disk-size 32M --away 6s --rate 2000 --objects 2500000 --failures --losses-apart 0s

That gives each drive as many objects as 10 TB would be. In one run the longest stall was 6 ms, `maintenance begin` took 1.0 s, and 0.92 bytes were copied for each byte missed.

## Two unplanned failures

    paddock-bench failures    # 30 nodes in 5 zones; needs root

A host or a zone dies in silence, and another host as soon as stand-ins cover the first. Further trials let a host die during a wave, two hosts flap in turn, and one lose 5% of its packets beside a reboot.
`--share 70` raises the load, and `--full 90` first fills the drives. `--trials blackout` cuts all power for a second, and leaves one host in a hundred off. The first five rows are three runs on 32 idle cores, with data in memory, thin link-time optimisation, and 22,000 to 29,000 operations a second at half of the peak.
The others are [single runs](unplanned-stand-ins.md#other-measurements) **on eight cores of a busy machine.** A zone of 50 hosts was measured [on separate machines](#on-separate-machines).

| | Result | Goal |
| --- | --- | --- |
| time to cover a host; a zone of six | 1.2 s; 1.0 to 1.2 s | 3 s; 10 s for a zone of 50 |
| longest stall when a host dies after a host; after a zone; in a wave | 9 to 20; 20 to 26; 15 to 25 ms | 100 ms |
| two hosts flap in turn | 10 to 12 ms | 100 ms |
| 5% loss beside a reboot | 10 to 11 ms | 100 ms |
| a wave with a death at 70% of the peak | 34 to 55 ms | 250 ms |
| at 90% full: two deaths; [a wave with a death](unplanned-stand-ins.md#a-stand-in-that-fills-up), twice | 29 ms; 82 and 44 ms | 100 ms |
| a blackout with `whole-copies accept --after 30s`, at 2,000 operations a second: from the last start until every slot serves | 46 s | 60 s |
| [60 nodes on those cores, paced as 1,000](unplanned-stand-ins.md#towards-the-target): time to cover a host; a zone of twelve; longest stall | 2.2 s; 3.9 s; **3.3 s, missed** | 3 s; 10 s; 100 ms |

## The loss of the voters

    paddock-bench voters --away 12s    # 30 nodes in 5 zones; needs root
    paddock-bench voters --trials costs --nodes 1000 --disks 1

Each disk that keeps a quorum in all its slots gets a guest, at half of the peak, or about 27,000 operations a second. These [runs](grantors.md) had 32 idle cores, data in memory, and thin link-time optimisation.

| | Longest stall (goal: 100 ms) |
| --- | --- |
| All eight voters lose power. | 15 to 19 ms, in three runs |
| Four of them do. | 49 ms, in one |
| No voter reaches another. | 24 ms, in one |

An outage of ten minutes (`--away 10m`) was run only with 20 nodes on three busy cores. Its longest stall was 59 ms at 300 operations a second, and [**1.0 and 2.7 s** at half of the peak](grantors.md#ten-minutes-at-half-of-the-peak), on an overloaded machine.
Among 1,000 nodes at rest, a voter takes 7% of a core, another grantor 6%, and any other node 0.5%.

## A gateway's restart

    paddock-bench restarts    # as root

One gateway serves 160 disks of 15 nodes: 40 to `qemu-io`, and 40 to native clients of each interface. Each disk gets about 50 requests a second, and one disk of each interface has eight in flight at all times.
The table has the range of the longest request in six runs, with data in memory and a build without link-time optimisation. The machine had 32 idle cores.

| The gateway | QEMU on NBD | NBD | vhost-user-blk | NVMe/TCP | Goal |
| --- | --- | --- | --- | --- | --- |
| runs on | 9 to 13 ms | 5 to 21 ms | 4 to 22 ms | 7 to 23 ms | |
| is [replaced](../docs/upgrade.md#replacing-a-gateway), as in an upgrade | 19 to 32 ms | 25 to 34 ms | 23 to 35 ms | 24 to 35 ms | 100 ms |
| is killed, and started 50 ms later, with only QEMU's disks open | 151 to 179 ms | | | | 300 ms |

The pause waits for no event. [The journal](gateway-succession.md#where-the-time-goes-now) says where that time goes.

## Many drives

    paddock-bench drives --loop --drive-size 768M --peak-time 2s --workers 6 --cases    # needs 32 cores
    paddock-bench drives --loop --drive-size 1G --peak-time 0s
    cargo run --release -p paddock-membership --example drives -- 340

The first command compares a host's peak with eight drives and cores against one. In [three runs](peak-of-many-drives.md#the-last-runs), the load never kept all eight busy.
In the second, drives fail or hang at half of the peak. The third is a model, with a drive's slowest measured rate of recovery.

| | Result | Goal |
| --- | --- | --- |
| peak with three hosts: writes; reads | **3.0 to 3.2; 2.8 to 3.1 times, missed** | 5 |
| with one of them stopped | **3.5 to 4.8; 3.2 to 4.3 times, missed** | 5 |
| longest stall after one drive's errors; its hang, in one run each | 65 ms; 30 ms | 100 ms |
| two drives during a reboot, in [earlier single runs](wave-stalls.md#one-run-of-each-case) | 25 ms; 29 ms, but **4.4 s, missed,** on a contended host | 100 ms |
| recovery begins after errors; after a hang | 12 s; 32 to 33 s | 15 s; 35 s |
| bytes copied against what the drives held | 1.00 to 1.06 | 1.1 |
| modelled: a dead 15 TB drive among 12,000 | 8.3 minutes | 15 |
| modelled: fullest drive against the mean, among 40; 12,000 | 1.04; 1.17 | 1.10; 1.20 |

## Recovery

    paddock-bench recovery --loop --drives 8 --drive-size 1500M --data 3G --losses lost-node

One of five nodes is lost, at rest and under 417 operations a second for each node. These three runs had 32 cores. The copying takes about a second, so they are coarse.

| | Result | Goal |
| --- | --- | --- |
| rate at rest | 3,900 to 4,300 MiB/s, or 90 to 102% of the rate at which guests filled the drives | half of the hardware's rate |
| rate under load, against that | 64 to 75% | 60% |
| guests' p99 against calm | **2.8 to 2.9 times, missed** | 2 |
| longest stall | 14 to 16 ms | |

## Speed against Vitastor

    paddock-bench compare --system vhost,vitastor --duration 1500ms --runs 5 --loop --drive-size 768M --disk-size 64M

Each ratio is Paddock's figure, with encrypted drives, divided by that of Vitastor 3.2.3 without encryption. They are from eight cores of a **busy** machine, with thin link-time optimisation and no profile.
The second series has three runs of 1 s. An idle machine [favours Vitastor](cost-of-an-operation.md#the-regression-was-the-build), in one comparison by up to a fifth.
The client's CPU counts, and vhost-user-blk's client takes [less than fio](node-data-path.md#the-comparison). The journal has the gains in [the drive](a-drives-turn.md) and in [the gateway](gateway-path.md), and the earlier figures.

| Paddock ÷ Vitastor | First series | Second series | Goal |
| --- | --- | --- | --- |
| 48 drives: CPU for a 4 KiB write | **0.66 (0.55-0.75), missed** | **0.75 (0.75-0.76)** | 0.5 |
| for a read | **1.16 (1.03-1.34), missed** | **0.98 (0.92-1.29)** | 0.5 |
| for the skewed load | **1.01 (0.99-1.16), missed** | **1.17 (1.14-1.33)** | 0.5 |
| the time of a lone write | **0.53 (0.47-0.61), missed** | **0.51 (0.50-0.63)** | 0.5 |
| of a lone read | **0.77 (0.68-0.85), missed** | **1.06 (0.90-1.17)** | 0.5 |
| Six files on a disk that flushes: the time of a lone write | 0.58 (0.51-0.69) | 0.57 (0.48-0.84) | 0.6 |
| the rate of 70% reads at depth 8 | 2.36 (1.49-3.83) | **1.62 (1.46-2.46), missed** | 2 |
| the rate of 1 MiB writes | 2.00 (1.76-2.52) | 1.67 (1.23-2.33) | 1.5 |
| Six drives: the time of a lone 1 MiB read | **1.02 (0.95-1.12), missed** | | 0.7 |
| the same, aged | **1.36 (1.13-1.55), missed** | | 1.0 |
| CPU at 417 operations a second for each node | **1.20 (1.07-1.31), missed** | | 0.85 |

In the first series, one disk made **65,000 to 85,000 reads and 38,000 to 46,000 writes** a second on six drives, where the goals are 250,000 and 150,000. The medians were 2.35 and 1.65 times Vitastor's.

The rows with flushes take `--nodes 6 --dir /var/tmp --drive-size 384M --disk-size 16M`, without `--loop`. Those of six drives take `--nodes 6`, and the aged read `--drive-size 440M` too.
Leave each drive over 256 MiB free when you measure writes. With less, each write first reserves its space, which takes a second round trip.

## Speed against Ceph

    paddock-bench compare --nodes 6 --duration 2s

The same fio jobs run over NBD against Ceph 16.2, which keeps three copies [without authentication or encryption](../tools/bench/src/system/ceph.conf). [The last runs](runs-for-speed.md) are from **before d397aac3**.
With data in memory, Paddock then made 11 times Ceph's small writes and 6.6 times its reads. On one virtual disk it made 2.6 times its writes.

## Encryption

    paddock-bench compare --system vhost --nodes 6 --drives 1 --gateways 1 --disks 8 --disk-size 128M --duration 2s --runs 1 --loop --drive-size 2G

Each cell compares the medians of three alternating runs of commits 99238300 and ec1614f2, which has no encryption, on an idle 32-core AMD EPYC, with thin link-time optimisation. The second column's runs had `--drive-size 8G` and no `--loop`.
The runs are short, and [their ranges](encryption-at-rest.md#what-it-costs) are about as wide as the differences.

| | Loop devices | Files in memory | Goal |
| --- | --- | --- | --- |
| CPU of a 4 KiB write | −1% | **+11%, missed** | +7% |
| CPU of a 4 KiB read | +3% | +6% | |
| rate of 1 MiB writes: eight disks; one | −10%; **−16%, missed** | **−18%, missed;** −14% | −15% |
| rate of 1 MiB reads: eight disks; one | −10%; −9% | **−20%, missed;** −4% | −15% |

## The store alone

    cargo run --release --package paddock-device --example measure -- /dev/shm [stalls]

One thread runs one store on a loop device without a write cache, in turn with bare fio. That needs root and 5 GiB. These are three runs on eight cores of a busy machine.
The last two rows use the journal of a full drive, with seven snapshots and every block scattered.

| | d397aac3 | Now | Goal |
| --- | --- | --- | --- |
| KiB of space for a lone 4 KiB block over a snapshot | 4,096 | 4.0 | 4.1 |
| KiB written for a 4 KiB write: one after another; at depth | 21; 8.7 | **16.6, missed**; 4.9 | 9; 5 |
| KiB written for a random 64 KiB write | 134 | 67 | 70 |
| 4 KiB writes, as a share of fio's | 30% | 76 to 95% | 75% |
| 4 KiB reads, likewise | 49% | **72** to 96%, **missed twice** | 80% |
| 4 KiB writes as if over 1 TiB; 12 TiB | 1 | **1.05 to 1.41; 0.89 to 1.46, missed** | 1.5 |
| 85% full and aged: 4 KiB writes against fresh | 95% | **58** to 64%, **missed once** | 60% |
| 85% full and aged: 1 MiB reads | 100% | 27 to 38% | 25% |
| data copied when a snapshot is removed | all | none | none |
| longest write in ten minutes at 85% full, in one run | | 45 ms | 100 ms |
| MiB of index for each TiB | | 123 | 128 |
| start of a full 15 TB drive after a kill | | 7.6 to 8.3 s; on another machine **10.9 s, missed** | 10 s |

## The three interfaces

    paddock-bench transports --duration 400ms    # as root

One thread for each disk keeps random requests in flight, through each interface in turn. These are medians of five runs on eight cores of a busy machine, which differed by up to 60%.

| | NBD, thousand a second | vhost-user-blk against that | NVMe/TCP (goal: 90%) |
| --- | --- | --- | --- |
| 4 KiB at depth 1: writes; reads | 9.8; 11 | 115%; 115% | 119%; 100% |
| 4 KiB at depth 128 | 79; 117 | 98%; 99% | 111%; 104% |
| the same on cold data | 82; 112 | 87%; 116% | 99%; 115% |
| warm data, with `--nodes 48` | 64; 118 | 102%; 89% | 95%; 106% |
| writes at depth 128: misaligned; 512 bytes | 35; 47 | 103%; 100% | 104%; 96% |
| 64 KiB at depth 32 | 12; 27 | 104%; 103% | 107%; 98% |
| 1 MiB at depth 8 | 1.0; 2.2 | 111%; 99% | 107%; 92% |
| sequential writes at depth 32: 4 KiB; misaligned; 512 bytes | 49; 39; 97 | 101%; 65%; 101% | 116%; 109%; 90% |
| reads of new clones: one at a time; 16 on each of eight | 5.9; 123 | 123%; 100% | 97%; 107% |

## A quiet disk beside a busy one

    paddock-bench neighbours --loop --drive-size 1G --duration 5s    # also with --slow, or --quiet paced-writes

One disk reads 4 KiB at a time, alone and beside busy disks: one on its own host, or twelve on three others. The busy one also runs beside nine that read once a second.
These are two runs of 1 s on three nodes, on 8 cores of an **overloaded** machine. [A later run](who-goes-first.md#floods-that-passed-for-ordinary) beside other hosts' writes gave **6 to 11, missed**.

| | Busy disks read | They write | Goal |
| --- | --- | --- | --- |
| the quiet disk's p99 against its own, same host | 1.9 to **4.4, missed** | 2.6 to **3.6, missed** | 3 |
| other hosts | 1.0 to **8.1, missed** | **3.3 to 16, missed** | 3 |
| what the busy disk keeps beside idle ones | 92 to 106% | **88** to 111% | 90% |
| and beside the quiet one | 50 to 83% | 30 to 37% | |

## Snapshots and clones

    paddock-bench snapshots

It compares reads of a plain disk and of one with 32 snapshots. Then 200 clones read their image at once on 30 nodes. **Before d397aac3**, the busiest node served 1.7 to 2.3 times the mean.

## A night of snapshots

    paddock-bench night --disks 1000 --trials night,wave,node-down    # 30 nodes, 25 gateways
    cargo run --release -p paddock-membership --example night

Each disk gets a snapshot and loses its oldest, also during a wave and with a node down. The first command prints the pace, the epochs and the longest stall.
The second drives one node's state through such a night for 1,000 nodes and 200,000 disks. [There](night.md) an event takes under 0.1 ms, and `status` under a second.

| Measured | A night | With a node down | During a wave | Goal |
| --- | --- | --- | --- | --- |
| disks a second, of which none failed | 101 to 102 | 101 | 101 | 100 |
| epochs | 0 | 0 | 12 to 16, with the wave's own | 0 for a night |
| longest stall | 16 to 22 ms | 15 to 20 ms | 33 to 57 ms | 100 ms |
| other disks' p99.9 against calm | 2.0 to **2.5, missed** | 1.6 to 2.0 | **9 to 13, missed** | 2 |

## A gateway's state

    cargo run --release -p paddock-membership --example excerpts    # three minutes

It runs the control machines of one node and 313 gateways, for 1,000 nodes of 12 drives and 200,000 disks. A gateway with 80 disks holds 1.6 MiB and downloads 0.13 MiB, where the goals are 2 and 0.3.

## The catalogue

    paddock-bench catalogue

Among 40,000 empty disks on three nodes, it times lists, snapshots, and creating, attaching and using one volume and then 100 at once.

| | Measured | Goal |
| --- | --- | --- |
| one volume; 100 at once | 0.04 to 0.06 s; 0.6 to 0.7 s | 1 s; 10 s |
| a list of 200,000 disks; as JSON, in three runs with `--disks 200000` on 32 idle cores | **1.2 to 1.3 s; 1.4 to 1.5 s, missed** | 1 s |
| a snapshot of every disk | 2.8 to 3.6 s | |

## Scheduled backups

    paddock-bench backups --only store --disk-size 4G    # for S3, add --bucket and --endpoint
    paddock-bench night --disks 1000 --span 4M --keep 1 --pace 300 --trials backups,backups

The first command confines `paddock backup` to four cores, gives it data that does not compress, and checks each restored byte. S3 is SeaweedFS on the same machine, with a disk of 2 GiB.
Each range is of three runs on a quiet 32-core virtual machine, with all data in memory and thin link-time optimisation. The folder's figures, and those of 31 points, are from before [objects were halved](scheduled-backups.md#speed-and-memory).

| | A folder | S3 | Goal |
| --- | --- | --- | --- |
| a full backup, MiB/s | 598 to 1,158 | 501 to 674 | 500 |
| its restore, MiB/s | **334** to 921, **missed in one run** | **303** to 791, **missed in one run** | 500 |
| the restore of a chain of 31 points, MiB/s | 554 to 611 | 537 to 558 | 500 |
| `verify`, MiB/s | 1,572 to 2,085 | 1,434 to 1,761 | |
| peak memory in MiB: a full backup; its restore; that chain's | 213 to 244; 160 to 177; 340 to 353 | 213 to 231; 133 to 141; 347 to 360 | 512 |

The second command has an unconfined runner store 1,000 nearly empty disks under load, on 30 nodes. The longest stall was 23 to **102 ms, missed in one run,** during the full backups, and 26 to 34 ms during the next night's diffs. The goal is 100 ms.
The runner stored 55 to 59 disks a second in full, and 29 to 35 as diffs.

## Mirrors

    paddock-bench mirror --seconds 100 --bucket s3://bench --server 127.0.0.1:8333    # needs 40 GiB of scratch space

Two clusters of six nodes share a quiet 32-core virtual machine with SeaweedFS, with all data in memory and thin link-time optimisation. 600 disks in groups of two each write 100 KiB a second, as blocks of 4 KiB at random places in their first 16 MiB.
A relay adds a round trip of 40 ms between the source and the store. It limits no bandwidth and loses nothing. The sites then change roles, and all that was written is read back at the other one.

| | One run | Goal |
| --- | --- | --- |
| the worst age of the standby's newest whole point | 34 s | 60 s |
| a point's way to the standby: median; longest | 2.6 s; 4.1 s | |
| the guests' longest wait: before the runners start; under them | 11 ms; 40 ms | 100 ms |
| the guests' p99.9, likewise | 3.3 ms; 12 ms | |
| entries of the event log a second: source; standby | 259; 370 | |
| each runner's cores; its memory | 0.7; 220 to 294 MiB | |
| `demote` and `promote` of all disks | 19 s | |

Two more runs gave no figures, since their change of roles failed on [races that have since been cured](mirrors.md#what-we-had-wrong).

## Backups, huge disks and clones of clones

    paddock-bench backups    # needs 8 GiB of scratch space

It times full backups and diffs through files and pipes, and restores each. It then discards, backs up and flattens a nearly empty disk of 4 TiB, and reads through 32 clones of clones.

| On 8 cores of a busy machine | Measured | Goal |
| --- | --- | --- |
| import from a pipe; from a file, against one disk's peak | **60** to 100%, **missed in some runs**; 92 to 117% | 80% |
| export to a pipe; to a file | **43 to 62%, missed**; **73** to 99%, **missed in one run** | 80% |
| export of a new snapshot, against an old one | 1.0 | 1.2 |
| a diff of a scattered 2%: sent, against the change; MiB/s | 2.2 to 2.3; 134 to 175 | 2.5; 100 |
| the same, once, if its base was never exported | **54, missed** | 2.5 |
| a diff of one block in 4 TiB | 0.3 to 0.5 s | 1 s |
| discarding 4 TiB; with one request at a time | 0.5 to 0.9 s; 0.6 to 0.7 s | 1 s |
| a read in the 32nd clone against the first; its very first reads | 0.8 to 1.2; 1.4 to **1.8, missed** | 1.5 |

## A month at 600 nodes

    paddock-bench month    # 32 cores and 128 GiB, for half an hour; --quick is sized to the machine
    paddock-bench month --nodes 100 --drives 6 --disks 40000 --rate 10000

The first command starts 600 nodes with 40,000 disks, and plays a month's faults under 10,000 operations a second. Each node holds only about 10 MiB, in memory.
These figures are from [three runs](six-hundred-nodes.md#the-whole-month) with `--away 3s --outage 3s`. All processes share 32 cores, and their bursts starve the gateways.
At 100 nodes of 6 drives the month passed. **At 600 no run has ended:** the last had no error in seven events, and was cut off in the blackout with 3 GiB free.

| Event | 600 nodes | 100 of 6 drives | Goal |
| --- | --- | --- | --- |
| `maintenance begin` returns | **15 to 17 s, missed** | 8 to **16 s, missed** | 10 s |
| longest stall of a wave with a crash | **14 to 77 s, missed** | **4.1 s, missed** | 1 s |
| moved after false reports; by joins, against the least | nothing; 1.04 | nothing; 1.04 | nothing; 1.06 |
| all disks served after a cold start; a blackout | **131 s, missed**; unknown | 45 s; 24 s | 60 s |
| `status` or `disk list` | 0.4 to **6.6 s, missed** | 0.2 to 0.9 s | 1 s |
| largest node at rest; after the month | **100 to 108 MiB, missed** | **97; 234 MiB, missed** | 64 MiB |
| busiest voter at rest | 5 to **7% of a core, missed** | 5 to **6%, missed** | 5% |

**The latest run played only the first wave,** with `--events wave` and thin link-time optimisation. It had no error or wrong answer in 552,000 operations. [The journal](wave-under-overload.md#on-32-idle-cores) has the rest.

| | Measured once | Goal |
| --- | --- | --- |
| epochs while the disks are created | **1, missed** | 0 |
| `maintenance begin` returns | **14.8 s, missed** | 10 s |
| longest stall in calm; in the wave | **1.3; 3.5 s, missed** | 1 s |
| `status` or `disk list` | 0.5 to 0.7 s | 1 s |
| largest node at rest; after the wave | **112; 126 MiB, missed** | 64 MiB |
| busiest voter at rest | **7% of a core, missed** | 5% |

### A large cluster's pace on a few nodes

`paddock dev up --pace-as 1000` gives a small cluster the intervals of 1,000 nodes. These runs had eight cores of a busy machine, and no link-time optimisation. [The journal](heartbeats-on-demand.md) has the earlier figures.

| Longest stall | Result | Goal |
| --- | --- | --- |
| a wave with a crash at that pace, among 15 nodes of 8 drives, under 1,000 operations a second | 37 to 48 ms in three runs | 100 ms |
| first reads of 48 gateways, 25 ms apart, on three nodes at their own pace | 7 ms in one run | 100 ms |

### On separate machines

These figures are from one run at `82d4fa2d`, without link-time optimisation: 1,000 nodes of 12 drives in 20 zones, with 200,000 disks. The nodes shared 200 virtual machines of 4 cores, and the drives were files in memory.
Fifty gateways put 75,000 operations a second of 4 KiB on 4,000 of the disks. No answer was wrong. [The journal](where-the-time-goes.md) says where the time went.

The network went through tunnels in user space, and some machines had half of their cores stolen. Bare round trips took up to 262 ms in calm, and up to seconds in events. So the median gateway says more about Paddock than the worst.

| Longest stall, with a goal of 100 ms | Median gateway | Worst |
| --- | --- | --- |
| calm | 37 ms | **477 ms, missed** |
| a wave of 50 with a crash, in two waves | **554 to 557 ms, missed** | **0.9 to 2.0 s** |
| one host dies | 61 ms | **496 ms, missed** |
| a zone of 50 dies; then another host | **605; 112 ms, missed** | **1.3 s; 266 ms** |
| 20 nodes in four zones are cut off from the grantors for 9 s | **1.5 s, missed** | **14 s** |
| all voters die for 10 s | 97 ms | nine disks stalled until the voters returned |
| one gateway is replaced | | **262 ms, missed** |
| at 250,000 operations a second: calm; a wave with a crash; 60 joins | **105; 937; 143 ms, missed** | **up to 48 s,** on overloaded machines |

| | Measured | Goal |
| --- | --- | --- |
| `maintenance begin`, in three waves | **4.4 s, missed; refused twice** | 3 s |
| until stand-ins cover a host, in four trials; a zone | 1.6 to **3.7 s, missed once**; 6.3 s | 3 s; 10 s |
| a cold start, until no disk stalls: 90% of the gateways; all | 30 s; **48 s, missed** | 30 s |
| `status`; `disk list` | 0.8 to **1.1 s; 2.1 s, missed** | 1 s |
| memory of the median node at rest | **268 MiB, missed** | 64 MiB |

On [five hosts](separate-machines.md#the-first-two-questions-again-for-format-2), at `ba4d5b32`, 19 real losses of power lost nothing.

# Runs of stand-ins, many drives, NVMe/TCP, nights and backups

These features had been timed mostly on a busy machine, where a missed goal could be blamed on the machine. Here are all runs of a series on three idle 32-core virtual machines (AMD EPYC), with data in memory.
**No checked load got an error or a wrong answer.** Several goals are missed on an idle machine too. The series did not look for the causes.

Every build, the baseline's too, was `CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_DEBUG=0 cargo build --release`, to save time. The package has thin LTO.
Most scenarios were shortened, as their commands show. *Waited* is how long the virtual cores waited for their host, against how long they ran, in seconds. Semicolons separate runs.

## One more failure during a wave, at `f534304e`

    paddock-bench maintenance --loop --disk-size 64M --away 6s --moments MOMENT --drive-size 2G
    paddock-bench maintenance --loop --disk-size 64M --away 6s --moments MOMENT --drive-size 8G --nodes 5 --zones 5 --losses-apart 0s

Each cluster played one moment. So each failure ran three times, but each pair of a failure and a moment only once.

| Nodes, moment | 30, down | 30, catch-up | 30, reserved | 5, down | 5, catch-up | 5, reserved |
| --- | --- | --- | --- | --- | --- | --- |
| operations a second | 19,086 | 20,177 | 20,076 | 14,140 | 18,501 | 19,205 |
| longest stall in calm, ms | 14 | 12 | 26 | 25 | 13 | 10 |
| in a wave alone | 115 | 88 | 229 | 31 | 19 | 20 |
| with a kill | 113 | 204 | 134 | 33 | 23 | 17 |
| with a loss of power | 109 | 111 | 180 | 18 | 25 | 19 |
| with a wipe | 73 | 110 | 144 | 17 | 27 | 43 |
| with a limp | 102 | 130 | 89 | 94 | 140 | cut short |
| when two drives die 15 s apart | 778 | 648 | 556 | | | |
| the generator's longest lag, ms | 27 | 24 | 23 | 11 | 7 | |
| a wave's p99.9 against calm | 15.1 | 5.2 | 19.6 | 1.21 | 1.30 | |
| slowest `begin`, s | 1.19 | 1.13 | 1.28 | 1.06 | 1.06 | |
| copies of a write | 3.01 | 3.01 | 3.02 | 3.01 | 3.01 | |
| copied for each byte missed | 1.01 | 0.99 | 1.02 | 1.17 | 1.17 | |
| bytes moved | 0 | 0 | 0 | 0 | 0 | |
| waited | 7 of 2,076 | 3 of 1,948 | 16 of 2,245 | 1 of 1,396 | 1 of 1,621 | 1 of 1,603 |

We gave the runs on five nodes 150 s, which was too little: the first took 148. The second reached that limit, but printed everything. The third was killed before it reported its last trial, and has no read-back.

At 30 nodes, 11 of the 15 waves had their longest stall after the zone started again, and the other four later still. None had it while the zone stopped or was down.
The guess that a busy machine alone made these stalls was wrong. Yet the six starting nodes share their cores with all the others, which separate hosts would not.

## Many drives

    paddock-bench drives --loop --drive-size 4G --peak-time 3s --cases

Medians and ranges of three runs at `4b6528e6`. Together with `transports`, the cores waited 18 of 1,003.

| | Operations a second | A host's busy cores | Its CPU for each, µs | Times one drive |
| --- | --- | --- | --- | --- |
| writes, 1 drive | 47,798 (43,774-52,842) | 1.0 | 20.6 (18.8-22.3) | |
| writes, 8 drives | 80,759 (77,511-85,927) | 3.9 | 48.2 (46.9-50.6) | 1.7 (1.6-1.8) |
| reads, 1 drive | 120,761 (115,882-164,357) | 1.1 | 9.1 (6.0-9.6) | |
| reads, 8 drives | 235,193 (221,877-237,073) | 3.9 | 16.9 (16.3-17.4) | 1.9 (1.4-2.0) |

Half of each host's cores were idle, so the limit may lie in the two gateways, fio or the loop devices. But at this cost for each operation, eight busy cores would give only 3.5 to 3.9 times. These fio jobs check no data.

    paddock-bench drives --loop --drive-size 1G --peak-time 0s --runs 1 --cases errors-in-reboot,hang-in-reboot

Two runs were at `4b6528e6`, and the third at `1eacd7cc`. The cores waited under 1%. The cases without a reboot were not run.

| Two drives, while another host reboots | fail | hang |
| --- | --- | --- |
| operations a second | 15,052; 15,722; 13,135 | 15,831; 14,153; 15,888 |
| longest stall, ms | 155; 137; 128 | 205; 124; 131 |
| the same in calm | 9; 8; 17 | 8; 9; 8 |
| p99 against calm | 7.1; 3.5; 4.4 | 2.0; 1.5; 2.6 |
| recovery begins, s | 12.3; 12.3; 12.4 | 33.1; 32.3; 32.5 |
| three copies again, s | 17.5; 17.2; 17.8 | 35.3; 34.0; 33.4 |
| moved against held | 1.03; 1.06; 1.01 | 1.01; 1.01; 1.00 |

## Recovery, at `1eacd7cc`

    paddock-bench recovery --loop --drives 8 --drive-size 1G --data 1G --losses lost-node --runs 1

| | At rest | At 417 operations a second for each node |
| --- | --- | --- |
| begins, s | 12.3; 12.4; 12.5 | 12.4; 12.4; 12.5 |
| MiB/s | 2,538; 3,414; 3,466 | 1,615; 1,655; 1,990 |
| % of the rate of filling | 80; 107; 98 | 49; 49; 60 |
| % of the rate at rest | | 64; 48; 57 |
| copied against held | 1.01; 1.02; 1.01 | 1.01 each |
| guests' p99, ms | | 7.2; 8.1; 18.7 |
| the same against calm | | 3.9; 5.1; 11.1 |
| longest stall, ms | | 122; 120; 152 |

The cores waited 4, 3 and 1 of about 160. Copying 1 GiB took well under a second, so the rates are coarse, and each p99 rests on about a thousand operations.
The rate of filling stands in for that of the drives and links, and is only a lower bound for it. A wiped node and a failed drive were not run.

## NVMe/TCP, at `4b6528e6`

    paddock-bench transports --runs 3

| Operations a second | NBD | NVMe/TCP | % of NBD, run by run |
| --- | --- | --- | --- |
| 4 KiB writes, depth 1 | 3,653 (3,460-3,759) | 3,481 (3,416-3,549) | 93 (93-103) |
| 4 KiB reads, depth 1 | 4,453 (3,006-4,616) | 4,834 (4,446-4,972) | 112 (105-148) |
| 4 KiB writes, depth 128 | 46,242 (43,460-51,850) | 49,121 (37,196-52,685) | 95 (86-114) |
| 4 KiB reads, depth 128 | 91,883 (83,517-93,367) | 90,277 (89,003-91,002) | 98 (95-109) |
| 64 KiB writes, depth 32 | 4,488 (3,734-4,938) | 3,608 (3,522-4,477) | 91 (80-94) |
| 64 KiB reads, depth 32 | 14,409 (14,322-18,515) | 14,233 (14,200-15,181) | 99 (82-99) |
| 1 MiB writes, depth 8 | 375 (318-409) | 386 (294-452) | 120 (72-122) |
| 1 MiB reads, depth 8 | 1,167 (961-1,180) | 989 (989-1,053) | 85 (84-110) |

## A night

    paddock-bench night --disks 1000 --trials night,wave,node-down

The first run was at `4b6528e6`, and the others at `1eacd7cc`. The cores waited 1, 9 and 2 of about 570. Every night kept the pace that was asked, with 101 or 102 disks a second, and no disk failed.

| | Epochs | Longest stall, ms | Other disks' p99.9, ms | Against calm | The generator's p99.9 lag, ms |
| --- | --- | --- | --- | --- | --- |
| calm | 0 | 7; 7; 9 | 1.9; 2.3; 2.1 | | 0.5; 0.6; 0.5 |
| a night | 0 | 18; 22; 16 | 3.8; 5.7; 4.2 | 2.0; 2.5; 2.0 | 1.3; 2.0; 1.1 |
| during a wave | 15; 16; 12 | 33; 36; 57 | 17.3; 21.0; 26.5 | 9.0; 9.2; 12.8 | 3.7; 4.9; 4.1 |
| with a node down | 0 | 15; 20; 17 | 3.9; 3.7; 4.0 | 2.0; 1.6; 2.0 | 1.1; 1.3; 1.2 |

A wave without a night was not run here, so its share of the third row is not known.

## Backups and the catalogue, at `1eacd7cc`

    paddock-bench backups --only pipes,huge
    paddock-bench catalogue

The cores hardly waited. Copies through files, scattered diffs and clones of clones were not run.

| Backups | Median and range of three |
| --- | --- |
| one disk's peak over NBD, MiB/s | writes 380 (377-400), reads 1,176 (1,149-1,217) |
| import from a pipe, MiB/s | 388 (329-420), or 97% (86-111) of the peak |
| export to a pipe, MiB/s | 789 (774-836), or 69% (64-71) of the peak |
| `cat` to such a pipe, MiB/s | 1,056 (945-1,084) |
| 4 TiB: discard, s | 0.71 (0.64-0.80), and in a clone 0.76 (0.72-0.89) |
| discard, one request at a time | 1.13 (1.12-1.22) |
| diff of one block | 0.49 (0.44-0.52), and applying it 0.92 (0.86-0.98) |
| export | 0.24 (0.23-0.24), and import 0.05 (0.04-0.06) |
| flattening a clone | 0.17 (0.17-0.19) |

| Among 40,000 disks | Seconds |
| --- | --- |
| creating them | 2.47; 2.26; 2.04 |
| listing them | 0.75; 0.69; 0.65, and as JSON 0.59; 0.59; 0.58 |
| listing 400 by label | 0.039; 0.032; 0.034 |
| listing a page of 100 | 0.023; 0.021; 0.018 |
| creating, attaching and using one | 0.056; 0.055; 0.043 |
| the same for 100 at once | 0.72; 0.62; 0.61 |
| a snapshot of each | 3.27; 2.85; 2.96, and replacing it 3.55; 3.49; 3.23 |
| listing the snapshots | 0.37; 0.27; 0.32, and again 0.32; 0.40; 0.35 |
| finding one by name | 0.066; 0.072; 0.063 |

## Did all this cost the data path speed?

`d397aac3` and `4b6528e6` ran in turn, three times each, always on a new cluster. It had 6 nodes on write-through loop devices in memory, and 8 filled disks of 256 MiB.
Each job was 2 s of fio's NBD engine, and checked no data. The jobs are those of `paddock-bench compare`, run by a script that could put both commits on loop devices.
CPU counts the nodes, the gateway, fio and the kernel's workers.

| | `d397aac3` | `4b6528e6` | CPU for each before, µs | After |
| --- | --- | --- | --- | --- |
| write-latency, p50 in µs | 709; 578; 619 | 660; 635; 569 | 1,481; 1,315; 1,277 | 1,271; 1,246; 1,123 |
| read-latency, p50 in µs | 309; 305; 326 | 293; 326; 245 | 589; 608; 632 | 570; 612; 498 |
| write-peak, thousand a second | 47; 59; 79 | 62; 65; 72 | 251; 216; 185 | 200; 174; 164 |
| read-peak | 96; 119; 192 | 155; 171; 207 | 115; 116; 98 | 94; 90; 82 |
| skewed-peak | 45; 56; 85 | 52; 60; 69 | 288; 258; 205 | 294; 214; 193 |
| write-stream, MiB/s | 778; 1,145; 1,334 | 830; 1,023; 1,030 | 13,365; 11,767; 9,843 | 15,167; 12,759; 12,047 |
| waited, of 167 to 199 | 45; 40; 1 | 14; 9; 0 | | |

**This does not settle it.** The ranges of every rate overlap, and the host held back the older commit's first two runs most, which flatters the newer one.
In the only quiet pair the newer commit read 8% faster, but was 8% slower for small writes, 18% for the skewed mix and 23% for large writes.
In all three pairs, small writes and reads at peak took 11 to 22% less CPU, and large writes 8 to 22% more. Longer runs of the three jobs that write at peak should come next.

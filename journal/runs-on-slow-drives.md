# The single runs on slow drives and with open disks

*10 January 2027. [The benchmarks](../docs/benchmarks.md#slow-drives-and-many-open-disks) have the commands. No run had an I/O error or a wrong answer, but one that says "over" skipped its final reading back.*

## Catch-ups, rejoins, nights and idle tokens

Both builds had the release profile, and ran in turn on 32 cores. The clusters ran side by side: eight cores for the reboot, six each for the rebuild and the 10,000 disks, and four for each of the others.
In the runs with a star, the cores waited for their host for 380 to 728 s. In the others they waited under 4 s.

| | 0.4.0 run 1 | run 2 | run 3* | c28cb595 run 1* | run 2 | run 3* | Goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **1. Reboot:** MiB/s into each drive | 10.49 | 3.38 | 3.32 | 17.53 | 103 | 29.16 | 24 |
| % of what the drive could spare | 5.81 | 1.87 | 1.82 | 9.47 | 56.89 | 15.81 | 50 |
| s until three copies | 25.85 | over 60.25 | over 60.25 | 16.83 | 2.57 | 9.24 | 30 |
| MiB copied | 269 | 203 | 199 | 288 | 241 | 261 | |
| guests' p99, ms | 7.33 | 7.93 | 21.38 | 36.09 | 8.06 | 16.51 | |
| longest stall while copying, ms | 30.02 | 53.53 | 72.85 | 69.83 | 20.19 | 37.50 | 100 |
| longest stall beforehand, ms | 30.99 | 27.20 | 34.74 | 128 | 31.34 | 43.04 | |
| **Rebuild:** MiB/s | 1.67 | 1.59 | 1.35 | 16.54 | 93.38 | 21.55 | 24 |
| % of the spare | 0.91 | 0.87 | 0.73 | 8.86 | 51.06 | 11.59 | 50 |
| s until three copies | over 60.53 | over 60.87 | over 60.84 | 14.88 | 3.46 | 13.45 | |
| MiB copied | 103 | 95.83 | 81.44 | 226 | 240 | 269 | |
| guests' p99, ms | 7.17 | 5.86 | 25.47 | 55.30 | 9.86 | 20.09 | |
| longest stall while copying, ms | 41.17 | 43.95 | 69.87 | 89.50 | 18.18 | 46.21 | 100 |
| longest stall beforehand, ms | 38.49 | 15.41 | 43.78 | 92.52 | 15.52 | 40.92 | |
| **Levelling:** s until stand-ins | over 61.94 | over 61.98 | over 61.96 | 6.30 | 1.81 | 2.33 | |
| MiB copied | 63.84 | 58.14 | 57.38 | 88.41 | 90.19 | 90.39 | |
| MiB/s (see note) | 0.91 | 0.92 | 0.83 | 17.61 | 0 | 55.27 | |
| guests' p99, ms | 6.40 | 7.39 | 15.62 | 45.05 | 7.74 | 12.10 | |
| longest stall while copying, ms | 51.86 | 53.41 | 56.05 | 80.46 | 11.27 | 20.94 | 100 |
| longest stall beforehand, ms | 19.16 | 8.73 | 28.92 | 99.97 | 8.87 | 19.00 | |
| **2. Rejoin, 1,000 disks:** s from the rejoin | 18.10 | 28.68 | 31.09 | 0.427 | 0.282 | 0.410 | 0.3 |
| s from the resuming | 18.16 | 28.76 | 31.13 | 0.465 | 0.324 | 0.528 | |
| the whole stall, with the pause, s | 25.01 | 35.44 | 38.03 | 7.34 | 7.58 | 7.60 | |
| s until both had rejoined | 0.067 | 0.087 | 0.038 | 0.037 | 0.042 | 0.119 | |
| **10,000 disks:** s from the rejoin | over 62.27 | over 62.31 | over 62.27 | 1.62 | 0.319 | 0.687 | 0.3 |
| s from the resuming | over 62.66 | over 62.57 | over 62.69 | 2.32 | 0.615 | 1.10 | |
| the whole stall, s | over 70.00 | over 69.75 | over 69.90 | 9.31 | 7.48 | 8.38 | |
| s until both had rejoined | 0.387 | 0.264 | 0.422 | 0.786 | 0.296 | 0.414 | |
| **3. New clone, 20,000 disks:** first read, s | 23.93 | 24.23 | 23.17 | 0.128 | 0.107 | 0.112 | 1 |
| largest node's peak, MiB | 260 | 268 | 242 | 102 | 109 | 104 | 3,072 |
| taking the snapshots, s | 2.23 | 1.86 | 2.98 | 5.89 | 2.31 | 4.15 | |
| making an image and its clone, s | 0.095 | 0.075 | 0.089 | 0.270 | 0.114 | 0.193 | |
| **200,000 disks:** first read, s | over 60.06 | over 60.06 | over 60.06 | 0.124 | 0.108 | 0.117 | 1 |
| largest node's peak, MiB (0.4.0: when given up) | 2,952 | 3,003 | 2,978 | 481 | 535 | 518 | 3,072 |
| taking the snapshots, s | 24.57 | 25.47 | 27.88 | 67.17 | 28.01 | 41.05 | |
| making an image and its clone, s | 0.119 | 0.101 | 0.122 | 0.318 | 0.113 | 0.153 | |
| **4. Idle tokens:** stall at that host, s | 8.89 | 9.40 | 9.47 | 1.05 | 0.599 | 0.783 | 0.1 |
| at another host, s | 0.268 | 0.328 | 0.399 | 0.933 | 0.393 | 0.787 | 0.1 |
| from the node's start to three copies, s | 12.93 | 13.86 | 21.79 | 20.85 | 7.03 | 14.94 | |
| while making the tokens, there / elsewhere, s | 0.030/0.023 | 0.010/0.012 | 0.013/0.014 | 0.042/0.012 | 0.015/0.032 | 0.021/0.022 | |

- The levelling's rate counts from when the zone has stopped. In the quiet run all had been copied by then, so its time is the figure.
- Taking 200,000 snapshots was slower in the quiet run than in those of 0.4.0, and so was the guest of the host without tokens.
- We do not know why one reboot of 0.4.0 ended in time.

## A first look at 255 gateways

Commit ce7bf879 ran `open-disks` once in each setting, without link-time optimisation. It had neither [the short turns](many-open-disks.md) for closing nor [the pacing of opens](boot-storm.md).
Stalls are in ms. `ctl`, `drive`, `live` and `other` are the nodes' threads' CPU seconds, `top` the busiest control thread's, and `gw` the gateways'. `busy` is the drives' share of time, and `kern` and `idle` are shares of the cores.
In `read-back` the holders read every open disk at once, which overloads the machine.

With 40,000 open disks, on drives of 0.1 ms:

    step s epochs stall p50 p99 lag half/90%/all ctl top drive live other gw busy kern idle
    calm 9.0 0 19 1.0 5 4 -/-/- 1.5 0.2 22.2 8.3 1.0 16.5 1/2 9 79
    begin 3.3 2 120 1.8 55 8 3.3/3.3/3.3 9.7 1.0 16.2 3.8 6.8 19.1 1/2 16 38
    stop 2.3 1 20 1.1 5 2 -/-/- 0.4 0.1 8.9 1.9 0.5 5.1 1/3 10 72
    crash 9.2 3 126 1.4 28 35 3.1/-/- 9.6 1.1 29.9 9.2 4.3 51.1 1/2 13 56
    return 7.5 6 58 2.2 22 9 6.9/6.9/6.9 13.3 1.5 37.8 8.2 13.6 57.5 1/4 18 33
    zone-dies 9.1 4 68 0.9 20 7 2.8/2.8/3.0 6.6 0.6 28.5 8.2 3.9 29.2 1/1 10 69
    host-dies 9.1 3 66 0.8 6 2 2.2/-/- 6.8 0.9 23.1 7.1 4.0 40.8 1/1 10 70
    revive 7.2 7 31 0.9 7 2 5.4/6.7/6.7 16.1 1.4 30.6 6.5 10.6 55.3 1/5 17 43
    read-back 7.4 0 822 2.1 422 1 -/-/- 1.0 0.2 52.0 12.9 15.4 52.6 7/9 37 25
    close 11.9 0 75 0.9 10 5 4.8/8.3/9.8 60.6 4.9 16.7 10.3 96.9 58.1 1/1 10 32
    node_mib=382/562 gateway_mib=34/64 stall_ms=822 errors=0 wrong=0

With all 200,000 open. The machine held them in 65 GB. Closing took 35 times the gateways' time for five times the disks.

    step s epochs stall p50 p99 lag half/90%/all ctl top drive live other gw busy kern idle
    calm 9.0 0 17 0.7 4 6 -/-/- 16.5 2.1 15.3 5.3 1.1 19.4 1/1 6 80
    begin 3.1 2 115 1.3 48 4 3.1/3.1/3.1 29.0 2.5 17.3 3.0 7.1 24.8 1/1 12 15
    stop 2.6 1 30 0.9 7 3 -/-/- 13.2 2.5 10.6 1.8 1.0 9.2 1/1 8 56
    crash 9.5 3 293 1.3 66 28 2.9/-/- 46.9 4.6 35.6 8.1 9.2 87.0 1/1 11 32
    return 13.7 8 311 4.5 143 40 12.7/12.7/12.7 88.3 8.1 68.7 14.7 17.3 106.1 1/2 14 18
    zone-dies 9.1 4 213 2.0 70 18 4.4/6.5/6.7 38.1 3.5 41.7 9.6 5.8 70.2 1/1 11 34
    host-dies 9.2 3 285 1.5 68 19 3.9/-/- 63.1 6.0 34.1 8.6 7.9 77.6 1/1 10 30
    revive 22.4 7 814 4.8 522 72 19.9/21.8/21.8 144.3 12.3 96.2 24.7 26.1 179.2 1/1 13 18
    read-back 38.1 0 1623 3.6 442 21 -/-/- 46.9 6.4 264.8 51.7 52.1 272.1 7/7 35 25
    close 153.7 0 474 1.3 44 72 -/-/- 983.5 118.2 361.3 138.0 157.3 2062.1 1/1 9 15
    `close` took over 120s, which ended the run
    node_mib=636/1026 gateway_mib=47/68 stall_ms=1623 errors=0 wrong=0

The false alarm, with 40,000 open disks on drives of 2 ms:

    step s epochs stall p50 p99 lag half/90%/all ctl top drive live other gw busy kern idle
    cut 9.0 2 4206 2.8 28 5 7.5/-/- 23.1 2.6 34.1 8.2 9.4 89.2 25/33 17 38
    healed 6.4 4 4999 2.9 3162 2 5.9/5.9/5.9 17.6 2.0 42.0 6.1 5.1 67.2 29/54 21 26
    node_mib=357/428 gateway_mib=33/52 after_healing_ms=698 stall_ms=4999 errors=0 wrong=0

## 255 gateways, in turn with 0.4.0

Both builds had the release profile, and the whole machine. Each run began with `compare --quick`, and had the false alarm before the closing.

| Longest stall, ms | 0.4.0 run 1 | run 2 | run 3 | 3275c786 run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 42 | 64 | 9 | 12 | 12 | 20 |
| the wave with a crash | 67 | 94 | 79 | 70 | **145** | 78 |
| a zone's and a host's death | 99 | **142** | 77 | **125** | 78 | 70 |
| closing all | 27 | 50 | 35 | 61 | 64 | 32 |
| the false alarm | 20,745 | 18,523 | 26,490 | 4,805 | 5,582 | 5,892 |
| the same, from the healing  | 16,214 | 14,315 | 22,606 | **484** | **1,343** | **1,275** |
| no fault: all held disks are read back at once | 1,178 | 1,341 | 646 | 834 | 705 | 770 |
| **Seconds** | | | | | | |
| from the wave's return to three copies | 30.3 | 27.0 | 28.1 | 5.2 | 4.8 | 4.8 |
| from the revival to three copies | 28.9 | 27.6 | 28.0 | 5.6 | 5.1 | 5.6 |
| from the healing to three copies | 38.4 | 37.1 | 44.7 | 5.8 | 6.2 | 9.5 |
| until all were closed | 12.2 | 11.8 | 9.9 | 8.3 | 7.8 | 11.8 |
| opening and writing the 40,000 | 29.9 | 24.7 | 22.8 | 17.4 | 19.1 | 17.8 |
| the machine's CPUs waited for their host | 124 | 12.5 | 10.8 | 10.7 | 10.6 | 44.5 |
| of CPU seconds used | 4,252 | 3,900 | 4,044 | 2,251 | 2,315 | 2,481 |
| **`compare`** (6 nodes, in memory, 2 s a job) | | | | | | |
| a lone write's p50, µs | 130 | 136 | 140 | 129 | 130 | 136 |
| a lone read's p50, µs | 102 | 111 | 123 | 104 | 108 | 111 |
| one disk's writes a second | 88,285 | 82,807 | 81,280 | 96,914 | 82,430 | 86,329 |
| their CPU, µs each | 94.5 | 106.1 | 107.3 | 84.0 | 100.0 | 86.6 |
| one disk's reads a second | 96,286 | 108,151 | 111,673 | 107,054 | 97,694 | 104,247 |
| their CPU, µs each | 61.9 | 55.9 | 57.2 | 59.3 | 65.2 | 59.9 |

The stalls of waves and deaths show no gain. The generator was 1 ms late in both misses, so those are not the load's. The ranges of `compare` overlap in every row.
After an absence of four minutes, a drive fetched 127 MiB/s, which was 70% of what it could spare. Another run, on a busier machine, had 89 MiB/s and 49%. The guests' longest stalls were 17 and 31 ms while it copied, and 121 and 109 ms before that.

The steps have the columns of the first look.

    0.4.0, run 1: node_mib=371/514 gateway_mib=31/65
    calm 9.0 0 42 2.7 5 8 -/-/- 2.3 0.3 21.1 6.5 1.0 14.1 21/33 9 83
    begin 2.1 2 53 3.0 20 2 2.1/2.1/2.1 5.6 0.5 17.6 2.3 2.0 13.4 41/55 22 32
    stop 2.2 1 14 2.7 4 1 -/-/- 0.3 0.1 5.2 1.5 2.3 4.6 23/38 10 79
    crash 9.2 3 49 2.8 10 3 2.3/-/- 10.9 1.2 32.3 7.3 3.9 46.8 22/32 13 62
    return 30.3 14 67 2.9 12 26 29.3/29.8/29.8 40.5 5.2 117.6 27.7 20.7 262.9 17/77 16 46
    zone-dies 9.1 3 99 2.8 10 3 2.1/2.1/2.1 6.7 0.7 29.4 7.0 2.8 26.3 16/21 10 73
    host-dies 9.1 4 81 2.8 9 3 2.6/-/- 8.9 1.1 26.1 7.5 4.2 45.6 14/20 11 65
    revive 28.9 14 61 2.9 11 45 28.3/28.3/28.3 39.6 5.1 105.4 26.4 21.0 250.1 12/80 15 47
    cut 9.0 2 4491 2.8 41 3 8.1/-/- 19.3 2.0 34.3 8.1 13.6 47.0 12/17 14 54
    healed 38.4 13 20745 2.8 59 3 37.8/37.8/37.8 73.2 7.3 183.3 35.4 27.3 330.9 12/58 16 42
    read-back 7.1 0 1178 5.6 276 1 -/-/- 0.8 0.1 51.4 13.7 14.8 51.8 52/71 38 25
    close 14.4 0 27 2.9 10 4 7.0/11.7/12.2 95.0 8.3 23.9 12.9 99.8 73.2 10/13 11 29

    3275c786, run 1: node_mib=386/522 gateway_mib=33/55
    calm 9.0 0 12 2.6 4 1 -/-/- 1.6 0.2 18.7 4.8 1.1 15.1 21/28 8 85
    begin 1.5 2 50 3.0 31 1 1.5/1.5/1.5 5.7 0.5 13.1 1.5 1.4 7.4 37/50 22 35
    stop 2.2 1 16 2.6 4 1 -/-/- 0.4 0.1 3.5 1.2 0.4 3.7 11/28 7 86
    crash 9.1 3 70 2.7 9 1 1.9/-/- 8.1 1.0 26.3 6.0 4.1 29.8 22/30 11 72
    return 5.2 6 33 2.8 14 19 4.7/4.7/4.7 9.8 1.2 24.0 4.0 8.9 26.1 19/47 17 51
    zone-dies 9.2 3 125 2.7 11 1 2.1/2.1/2.1 4.9 0.6 24.3 5.8 3.7 19.9 18/26 9 78
    host-dies 9.1 4 53 2.7 10 1 2.3/-/- 6.8 1.1 24.0 6.0 5.0 31.6 15/26 11 73
    revive 5.6 6 42 2.8 13 2 5.1/5.1/5.1 10.9 1.2 26.8 5.0 9.7 30.0 19/46 18 50
    cut 9.0 3 4126 2.8 55 5 8.5/-/- 13.9 1.6 34.2 7.5 6.5 38.8 18/24 14 62
    healed 5.8 5 4805 3.0 2146 2 5.3/5.3/5.3 16.7 1.6 40.5 5.7 6.5 35.0 19/54 22 37
    read-back 7.3 0 834 6.7 483 59 -/-/- 1.0 0.2 53.3 15.6 17.2 52.2 52/70 38 22
    close 10.5 0 61 2.9 10 3 4.4/7.9/8.3 60.3 3.9 21.4 8.8 73.8 47.9 12/18 12 32

    0.4.0, run 2: node_mib=369/505 gateway_mib=32/55
    calm 9.0 0 64 2.7 4 5 -/-/- 2.2 0.3 18.0 5.6 1.1 13.0 21/28 8 85
    begin 2.0 2 94 3.0 53 39 2.0/2.0/2.0 5.5 0.6 17.5 2.1 1.7 13.0 49/65 24 31
    stop 2.2 1 62 2.7 31 1 -/-/- 0.3 0.1 4.8 1.4 0.9 4.2 21/34 9 81
    crash 9.1 3 71 2.7 16 12 1.9/-/- 8.3 1.1 27.3 5.9 3.6 42.5 20/27 11 67
    return 27.0 14 56 2.8 13 5 26.5/26.5/26.5 34.0 5.0 97.4 19.6 14.9 220.9 18/84 15 51
    zone-dies 9.1 3 37 2.7 7 1 1.8/1.8/1.8 5.7 0.6 27.6 5.8 2.4 23.9 16/23 9 76
    host-dies 9.1 3 142 2.7 9 3 2.2/-/- 8.2 1.1 23.6 6.1 3.1 42.4 14/20 10 69
    revive 27.6 13 68 2.8 12 3 27.1/27.1/27.1 36.1 5.3 97.2 21.8 18.3 226.4 13/82 15 50
    cut 9.0 3 4342 2.8 52 10 7.2/-/- 14.8 1.7 31.5 7.2 7.5 47.1 12/15 12 59
    healed 37.1 9 18523 2.8 39 50 36.5/36.5/36.5 61.4 7.4 176.8 32.5 26.7 319.9 12/61 15 43
    read-back 6.9 0 1341 5.5 565 1 -/-/- 1.0 0.2 52.5 15.4 17.9 53.5 50/77 40 18
    close 14.0 0 50 2.9 12 45 7.0/11.2/11.8 91.0 7.7 25.5 12.8 99.9 72.8 10/13 11 28

    3275c786, run 2: node_mib=384/530 gateway_mib=33/49
    calm 9.0 0 12 2.7 4 1 -/-/- 1.5 0.2 19.8 5.6 0.9 14.6 21/27 8 85
    begin 1.3 2 67 3.0 24 1 1.3/1.3/1.3 4.3 0.3 11.8 1.5 1.4 5.7 37/53 22 33
    stop 2.2 1 20 2.7 14 11 -/-/- 0.3 0.0 4.5 1.4 1.0 3.9 24/36 9 83
    crash 9.1 3 145 2.7 15 1 2.5/-/- 7.8 0.9 26.8 6.5 5.8 31.3 21/27 12 70
    return 4.8 6 29 2.8 11 1 4.3/4.3/4.3 9.2 1.0 25.6 4.0 6.6 24.6 19/50 19 49
    zone-dies 9.1 4 78 2.7 9 1 2.4/2.4/2.5 5.0 0.5 24.4 6.2 2.0 21.0 19/24 9 78
    host-dies 9.1 4 36 2.7 7 1 2.8/-/- 7.4 0.9 21.9 6.5 4.4 31.9 13/23 10 74
    revive 5.1 4 52 2.8 17 1 4.3/4.3/4.3 9.9 1.0 27.0 4.8 11.3 26.6 22/48 19 46
    cut 9.0 2 4087 2.8 27 1 7.4/-/- 11.8 1.2 32.4 7.8 6.4 35.6 18/24 13 65
    healed 6.2 4 5582 2.8 3686 5 5.6/5.6/5.6 18.7 1.5 38.6 5.6 10.8 36.0 17/43 21 38
    read-back 7.4 0 705 7.8 356 19 -/-/- 1.3 0.2 53.0 14.8 16.4 53.1 48/76 37 23
    close 10.0 0 64 3.0 11 42 4.9/7.4/7.8 58.9 3.6 19.5 8.5 63.4 46.7 12/18 11 33

    0.4.0, run 3: node_mib=371/510 gateway_mib=31/52
    calm 9.0 0 9 2.7 4 1 -/-/- 1.4 0.2 19.1 5.1 0.9 12.8 21/31 8 85
    begin 1.9 2 79 3.0 40 2 1.9/1.9/1.9 5.6 0.5 17.2 2.1 1.3 12.7 47/68 25 28
    stop 2.2 1 15 2.7 4 1 -/-/- 0.3 0.1 4.8 1.3 0.5 4.2 21/38 9 83
    crash 9.1 3 72 2.7 13 1 1.9/-/- 7.7 1.0 29.7 6.0 4.0 43.8 22/27 12 65
    return 28.1 13 56 2.7 8 6 27.6/27.6/27.6 34.3 4.6 100.6 20.7 16.5 229.8 18/81 15 51
    zone-dies 9.1 3 59 2.7 8 1 2.7/2.7/2.7 6.2 0.6 26.9 6.0 2.6 26.9 15/23 10 75
    host-dies 9.1 3 77 2.8 7 1 1.5/-/- 8.3 1.1 25.5 6.7 6.2 44.0 15/21 11 67
    revive 28.0 11 71 2.8 11 7 27.4/27.4/27.4 36.5 5.0 107.0 23.5 21.6 241.5 13/81 16 47
    cut 9.0 2 4177 2.9 39 13 7.4/-/- 15.2 1.5 32.9 7.8 7.1 50.1 11/15 13 57
    healed 44.7 11 26490 2.8 129 16 44.1/44.1/44.1 79.0 9.7 220.9 39.7 29.5 400.0 11/51 15 42
    read-back 6.7 0 646 7.0 295 2 -/-/- 0.8 0.2 50.4 14.5 14.6 48.1 51/68 39 22
    close 12.0 0 35 2.9 11 5 4.7/9.5/9.9 73.6 6.0 20.7 10.3 92.6 58.5 9/13 11 28

    3275c786, run 3: node_mib=376/523 gateway_mib=33/51
    calm 9.0 0 20 2.6 4 1 -/-/- 1.7 0.2 18.2 5.1 1.2 13.9 20/28 8 85
    begin 2.1 2 78 2.9 40 3 2.1/2.1/2.1 4.9 0.4 14.3 2.2 3.8 8.9 34/49 19 42
    stop 2.2 1 12 2.7 4 1 -/-/- 0.2 0.0 4.8 1.2 0.4 3.7 23/32 9 84
    crash 9.1 3 59 2.7 17 2 2.3/-/- 8.3 0.9 26.3 6.3 5.7 32.1 19/22 12 70
    return 4.8 5 40 2.8 13 2 4.3/4.3/4.3 9.7 0.9 25.2 3.9 7.1 24.8 22/51 19 49
    zone-dies 9.1 5 70 2.7 12 19 2.4/2.4/2.7 5.6 0.5 25.7 6.4 2.1 23.1 17/25 10 77
    host-dies 9.2 3 31 2.8 9 2 2.7/-/- 7.5 0.9 23.3 7.0 5.2 33.4 13/22 11 72
    revive 5.6 5 45 2.9 17 6 5.0/5.0/5.0 11.6 1.2 29.5 5.4 8.6 33.0 19/47 20 45
    cut 9.0 3 4530 3.0 62 8 8.1/-/- 14.5 1.7 34.2 8.9 4.8 38.9 18/25 14 60
    healed 9.5 5 5892 3.0 1507 5 8.9/8.9/8.9 20.5 1.8 57.8 9.4 8.5 60.6 20/39 21 41
    read-back 7.6 0 770 10.3 283 97 -/-/- 0.9 0.2 56.8 15.9 18.6 54.5 48/69 36 21
    close 14.4 0 32 3.4 13 5 5.4/10.9/11.8 101.9 7.1 30.1 13.5 97.0 66.9 11/15 11 26

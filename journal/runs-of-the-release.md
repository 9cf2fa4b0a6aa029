# The runs for the release of 0.4.0

**The problem.** [The page of benchmarks](earlier-benchmarks.md) had grown to 5,700 words, and mixed commits and machines. It showed stalls of up to 58 s from contended hosts, and its chart was of a deleted store.
So we ran its main benchmarks again on fresh 32-core machines that did nothing else. [The manual](../docs/benchmarks.md) has the commands and the ranges. This entry has the single runs, and what the manual leaves out.

The machines are virtual, and their hosts have other tenants. *Withheld* is the time that the cores waited for the host, as a share of the time that they ran.

## Faults, at 72b8e10f

These had thin link-time optimisation. Runs that went side by side had disjoint cores and network namespaces of their own. No request failed, and no answer was wrong.

| Longest stall, ms | Run 1 | Run 2 | Run 3 | Withheld |
| --- | --- | --- | --- | --- |
| Paddock on six nodes: calm; stop; kill; pause | 37; 16; 9.8; 9.0 | 16; 14; 8.5; 8.3 | 13; 10; 8.6; 11 | 4% |
| Ceph | 33; 5,783; 2,194; 25,027 | 24; 3,038; 2,164; 27,460 | 48; 2,791; 5,506; 23,229 | 4% |
| 30 nodes: calm; stop; kill; pause; lose; join | 11; 11; 15; 14; 11; 42 | 14; 17; 29; 24; 24; 39 | 9.7; 11; 14; 28; 14; 72 | 0.3% |
| `failures`: calm; host; zone; wave; flap; loss | 9.5; 9.8; 19; 18; 9.9; 8.3 | 9.7; 14; 19; 20; 10; 13 | 11; 11; 17; 28; 11; 12 | 0.2% |
| a wave with a death, at 39,000 to 41,000 requests a second | 32 | 32 | 32 | 0.3% |
| 90% full, at 18,000 a second: host; wave | 35; 81 | 41; 59 | 51; 60 | 0.7% |
| a blackout, from the loss of power | 46,979 | 47,089 | 47,071 | 0.3% |
| ten minutes without voters: eight die; all are apart | **259**; 77 | | | 6% |
| a wave among 15 nodes and 5,000 disks; 120 and 40,000 | 7; 59 | 8; 72 | | 0%; 2% |
| the first reads of 48 gateways, 25 ms apart | 1 | 2 | | 0%; 2% |

The second runs of the last two rows had the release build.

- **In five of Ceph's six stops and kills, the longest stall came after the zone's return,** while it recovered. Its recovery runs with the settings for flash, and a slower one might stall less.
- **The stall of 259 ms began half a second after the voters returned,** and waits stayed over 100 ms for two seconds. It was not traced.
- **A reserved wave stalls longer than an unannounced one.** In `maintenance`, the wave alone stalled for 53 ms, and 12 of the 13 waves had their longest stall just after `begin`. The load generator was itself up to 26 ms late then, so the shared cores were short. `begin` returned within 0.6 s, and 1.04 bytes were copied for each byte missed.
- **A cold start serves long before it is healthy.** With 384 drives on eight cores, it took 258 and 259 epochs and about 157,000 connections. A run on a busy machine had served after 26 s, and was not healthy after 200.
- The chart has the slowest request of each 0.6 s, rounded to a tenth of a decade. `paddock-bench wave --out FOLDER` draws the same series in more detail.

## Faults again, after the last fixes

These ran at fd0fbd70, or at adf39ea2 where the row says so, with thin link-time optimisation. The host withheld under 1% in the first, and 1 to 8% in the second.

| Longest stall, ms | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `failures`: calm; host; zone; wave; flap; loss | 16; 12; 22; 14; 15; 8.6 | 9.9; 15; 21; 32; 11; 11 | 7.5; 9.0; 16; 15; 11; 9.5 |
| `maintenance`: the wave alone; with a failure | 67; 32 to 66 | | |
| eight voters die for ten minutes, on all 32 cores | 31 | | |
| a wave among 120 nodes on 20 cores, beside a cold start on ten others | **118** | | |
| the same alone on 32 cores, at adf39ea2 | 47 | 26 | 46 |
| the first reads of 48 gateways | 2 | | |

- **The stall of 259 ms did not come back** with twice the cores and a quieter host. One run of each does not say which of the two mattered.
- In this run of `maintenance`, only 5 of the 13 longest stalls followed `begin`. Five followed the zone's start, and three the failure.
- **The month of 600 nodes now ends earlier than before.** In one run at each commit, the first `maintenance begin` was refused, in the second since 15,471 slots were not yet ready for a stand-in. The calm before it had stalled for 1.8 and 2.4 s, and the busiest voter took 13 and 20% of a core at rest.
  [One run of b4652a60](wave-under-overload.md#on-32-idle-cores) had got through that wave, with 1.3 s and 7%. We did not run the two builds in turn, so **a regression is not ruled out.** The read-back at the month's end was never reached.
- The quiet disk beside busy ones was also measured at fd0fbd70. A first try with all four kinds of neighbour ran into our time limit, and gave no figure.

## Speed, at 72b8e10f

These had the release build. The host withheld 2 to 3% in the comparisons of builds and of encryption, 7% in backups and recovery, and 10% in the comparison with Ceph.

**Is a lone read slower than before?** [Three runs](a-drives-turn.md#against-vitastor-before-and-after) had given 1.18 times the time of 165cf873. That did not come back.
Three release builds took turns on 48 drives and eight cores, through vhost-user-blk, in five runs of 1 s. The lone read was repeated on two further sets of clusters.

| | Now | ÷ 0.3.0 (5d420f22) | ÷ 165cf873 |
| --- | --- | --- | --- |
| a lone read, µs | 252 (193-300) | 0.91 (0.81-0.93) | 0.87 (0.82-1.03) |
| again | 195 (177-218) | 1.00 (0.90-1.07) | 1.01 (0.86-1.13) |
| and again | 226 (170-284) | 0.93 (0.82-1.04) | 1.06 (0.64-1.13) |
| a lone write, µs | 393 (317-461) | 0.70 (0.58-0.76) | 0.87 (0.70-0.99) |
| µs of CPU for a 4 KiB write | 185 (169-207) | 0.93 (0.92-0.96) | 0.87 (0.68-0.89) |
| for a read | 102 (78-157) | 0.93 (0.87-0.95) | 0.85 (0.76-1.07) |
| for the skewed load | 246 (208-349) | 0.92 (0.86-1.01) | 0.93 (0.90-1.18) |
| one disk on six drives: thousand reads a second | 80 (74-121) | 1.36 (1.31-1.51) | |
| thousand writes | 47 (42-62) | 1.22 (1.09-1.37) | |

0.3.0 does not encrypt its drives, and the other two builds do.

**Ceph** made 10,700 (10,400-14,900) small writes and 55,000 (21,000-77,000) small reads a second, with 1,911 and 417 µs of CPU for each. Paddock took 111 and 64 µs.
It wrote 1,405 (1,151-1,511) MiB/s in large requests, and Paddock 1,162 (1,106-1,163). **So Paddock has lost the lead in large writes** that [the extent engine had](runs-for-speed.md) without encryption, on another machine.

**Encryption** has no switch. For the plain cluster we changed one line, so that `dev up` gave its nodes no key, and checked that status named the drives as plain.
The encrypted cluster's lone write took 0.81 (0.68-0.88) of the plain one's time. Encryption cannot gain that, so two clusters differ by as much as the cost that we wanted to measure.
So we repeated the small writes on three new pairs of clusters, at fd0fbd70 with thin link-time optimisation, on eight cores. Their CPU was 1.03, 0.99 and 0.98 of the plain cluster's. The manual shows all four series.

**Backups.** A chain of 31 points was restored at 523 (476-572) MiB/s, and a backup was verified at 1,576 (1,485-1,590).

## Against Vitastor, at 9ccea7d0

This was the first comparison of the release build on an idle machine, in five runs of 1.5 s on eight cores. Vitastor's B-tree library and one library of its monitor were not at the revisions that it asks for. Neither the floor nor the first version ran beside them.

| Medians | Paddock | Vitastor |
| --- | --- | --- |
| 48 drives: µs of CPU for a write; a read; the skewed load | 176; 87; 192 | 274; 75; 193 |
| of which the client | 3; 2; 5 | 39; 24; 37 |
| µs for a lone write; a lone read | 219; 165 | 473; 228 |
| With flushes: µs for a lone write | 498 | 905 |
| thousand a second with 70% reads; MiB/s of large writes | 50; 477 | 18; 255 |
| Six drives: µs for a lone 1 MiB read, fresh; scattered | 1,021; 853 | 1,057; 782 |
| µs of CPU for a request of a quiet VM | 638 | 509 |
| one disk: thousand writes; reads a second | 58; 100 | 40; 46 |

The manual's ratios are medians of pairs, and so differ from the ratios of these medians. For the fresh 1 MiB read the two are 1.23 and 0.97, so that row is mostly noise.
**A lone request pays for its speed with CPU:** a lone write took 882 µs of it against Vitastor's 577, and a lone read 490 against 201.

## The refused wave at 600 nodes

We suspected that the last changes had made the month's first `maintenance begin` fail. So two builds without link-time optimisation ran in turn on a quiet machine, each only until that command had ended.

| Commit | `begin`, s | Longest stall in calm, ms |
| --- | --- | --- |
| 72b8e10f | refused; 14.9; 11.8 | 1,702; 1,066; 754 |
| 4584a5f9 | 12.1; 11.5; 10.7 | 452; 1,105; 782 |

The refusal is therefore older than those changes, and comes and goes. It said that the replicas of 11,769 slots were not yet ready for a stand-in. That run's cores waited for their host for 37 s, and the others' for at most 6. The cause is not proven.

**Superseded by [the benchmarks](../docs/benchmarks.md).** These runs are from before commit d397aac3.

# Scale: 600 nodes and 40,000 disks

Paddock is designed for 600 nodes in 20 zones, with 40,000 disks of 50 GB and 250,000 operations a second. This page says
what was measured at that size, what missed its goal, and, [apart](#extrapolated), what is only worked out.
Every read was checked, and no run had an error or a wrong answer. Data was on tmpfs.
The journal has the earlier, worse runs and what we changed: [first](scale.md), and [then](stalls-at-scale.md).

## A month on one machine

```sh
paddock-bench month            # 32 cores and 96 GiB, for about half an hour
paddock-bench month --quick    # sized to the cores; the tests run this
```

It starts 600 node processes and 8 gateways, and creates 40,000 disks. It puts 1 MiB on each of 2,000 of them, in all
their first 16 objects, and keeps up 10,000 operations a second there, 40% of them writes, through everything below.
The first run had the defaults: 4 minutes for the wave and the random reboots. The second had `--away 60s --outage 15s`.
**Neither had the machine to itself.** Other work took about 5 cores throughout, and up to 15 during the first run's wave. Builds took up to 17 more
during most of the second. The times suffer from that. [A third run](#a-quieter-month), on a quieter machine, met every goal.

| Event | | First run | Second | Goal |
| --- | --- | --- | --- | --- |
| calm | p99.9; longest stall | 20 ms; 64 ms | 29 ms; 92 ms | |
| A zone of 30 reboots. | p99.9; longest stall | 86 ms; 283 ms | 164 ms; 985 ms | no stall of 1 s |
| | from its start to three copies | 5.1 s | 7.3 s | |
| 30 nodes picked at random are killed. | disks that stall until they return | 11.2% | 14.9% | |
| 60 nodes join at once. | until all 660 are members | 1.4 s | 1.7 s | 10 s |
| | moved by the one rebalance, against the least | 1.05 in 111 s | 1.07 in 111 s | 1.1 |
| | p99.9; longest stall | 174 ms; 269 ms | 256 ms; 1,065 ms | |
| 20 nodes, 3 voters among them, are cut off from the voters until reported gone. | disks that stall; the longest | 1.8%; 3.0 s | 1.8%; 2.8 s | |
| A returning node is the only way to a quorum. | from its rejoin to reading what it missed | 0.08 s | 0.05 s | 1 s |
| A node crashes during a wave. | of all disks, those that stall | 0.78% | 0.60% | 2% |
| | stalled disks that status did not name | none | none | none |
| Every process is killed, and started again. | until every disk is served | 57 s | **78 s, missed** | 60 s |

No event but the joins moved a byte, and after those every node listed the same epochs. The cluster's files took 18 GB.
The share that stalls in a crash is that of the disks which status names, and which wait until a node returns. In the second run 6% more
of the loaded disks waited over a second while the zone was starting again.
Six hundred nodes share 32 cores here, so whatever they all do at once, such as applying an epoch or starting, takes some twenty times as long as on one of them.

### A quieter month

At `b33c0b1`, with the defaults. A soak took a few cores until the wave had ended, and after that the machine was nearly free.
Of 7,695,500 operations none failed or was wrong.

| | |
| --- | --- |
| calm: p99.9; longest stall | 125 ms; 244 ms |
| the wave: p99.9; longest stall; until three copies | 39 ms; 127 ms; 6.9 s |
| random reboots: disks that stall | 12.6% |
| the joins: until all are members; moved; longest stall | 1.8 s; 1.06 times the least; 297 ms |
| the false alarm; the only way to a quorum | nothing moved; read 0.05 s after its rejoin |
| a crash during a wave: disks that stall | 0.76%, all named |
| the cold start | 52 s |
| creating the disks; attaching 2,000; status | 38 s; 2.0 s; 0.2 to 0.4 s |
| at rest, before and after: the largest node; the busiest voter | 58 and 62 MiB; 4.6 and 4.3% |

We do not know why the calm was worse than the wave. An earlier version's calm had a p99.9 of 8 ms, its cold start took 40 s,
and it created the disks in 28 s. The two were not run in turn, so we cannot tell a slower program from a slower machine.

### After the fixes for correctness

The figures above are from before [those fixes](cost-of-the-fixes.md). These are from two runs at 81323db2, on an otherwise idle machine, each to its end.
Of their 6,855,167 operations none failed or was wrong, and no nodes disagreed on an epoch.

```sh
paddock-bench month --away 45s --outage 15s --seed 4 --events wave,false-alarm,only-way,all-at-once,joins
paddock-bench month --away 30s --outage 15s --seed 5 --events crash,cold-start,blackout
```

| Event | | | Goal |
| --- | --- | --- | --- |
| calm, in each run | longest stall | 377 ms; 283 ms | no stall of 1 s |
| the wave | longest stall; until three copies | 351 ms; 9.3 s | no stall of 1 s |
| the false alarm | disks that stall; the longest | 2.1%; 3.0 s | |
| the only way to a quorum | from the rejoin to the read | 0.10 s | 1 s |
| all at once: a wave of 30, 60 joins, 20 nodes falsely reported gone, and a stale one that returns | disks that stall; the longest; until three copies | 20%; 22 s; 105 s | |
| the joins, from 660 nodes to 720 | until all are members; moved; longest stall | 3.7 s; 1.01 times the least; 437 ms | 10 s; 1.1 |
| a crash during a wave | disks that stall | 0.73%, all named | 2% |
| the cold start | until every disk is served | **63 s, missed** | 60 s |
| a blackout, after which every store is verified | until every disk is served | **193 s, missed** | 60 s |
| creating the disks, in each run | | 49 s; 43 s | 60 s |
| at rest | the largest node; the busiest voter | **79 to 95 MiB; 5.2 to 6.5%, both missed** | 64 MiB; 5% |
| at rest | the busiest learner | 0.5 to **2.9%, missed in two of four measurements** | 1% |
| | the cluster's files | **52 and 50 GB, missed** | 40 GB |

In "all at once", 50 nodes are away that share no zone, so some slots have no quorum until they return.
The files are larger because each node of that version kept [space allocated](overflow-area.md) for its event log and its overflow area: 52 MiB of the 71 MiB of one node that we looked at.
cdf07e0, which verified nothing after a blackout, served again after 90 and 97 s, and created the disks in 19 and 30 s.

## Costs

| At rest, with 67 disks a node | 6 nodes | 60 | 600, both runs | 660, after each month | Goal |
| --- | --- | --- | --- | --- | --- |
| memory of the median node, MiB | 19 | 24 | 47, 47 | 53, 52 | 64 |
| memory of the largest | 20 | 26 | 59, 58 | **65, missed**; 63 | 64 |
| CPU of the busiest node without a voter | 0.4% | 0.25% | 0.6%, 0.3% | 0.4%, 0.8% | 1% |
| CPU of the busiest voter | 1.3% | 2.0% | 4.3%, 3.9% | 3.8%; **5.7%, missed** | 5% |

Memory is all that is resident, with 15 MiB of the program that every process shares. The largest are usually the voters, which have some 1,200 links
more than the others. After the month the nodes first rest for 45 s, until their idle links have closed.

| At 600 nodes | Both runs | Goal |
| --- | --- | --- |
| creating 40,000 disks | 32 s, 34 s | 60 s |
| attaching 2,000 at once | 1.5 s, 1.6 s | 10 s |
| `paddock status` | 0.2 s and 8 lines; in a crash, 0.4 s and 15 | 1 s, one screen |
| slots of the fullest node | 1.06 times the mean | 1.10 |

**A node with 2.5 million objects** (`paddock-bench objects`, one run). Nearly all hold only a zero stamp. It used 340 MiB at the
peak (goal: 512), and had returned 3.1 s after its launch following a kill (goal: 10). It had missed 27.3 MiB, its sources read 26.8 MiB, and it was sent 32.8 MiB.

**A night at 1,000 nodes of 12 drives and 200,000 disks** is too large for one machine, so `cargo run --release -p paddock-membership --example night` drives one node's cores through it.
Each disk gets a snapshot and loses one, with no epoch. With 200,000 jobs open, an event takes under 0.1 ms, and `status` under a second. [The journal](night.md) has the rest.

**In the simulator**, with stores and with guests whose reads are checked
(`cargo test --profile sim -p paddock-sim --test stories size:: -- --ignored --nocapture`):

- A year in which 8 nodes reboot every day, zone by zone, and 100 disks are attached anew, with the idle hours left out, made 5,285 epochs and 48,383 entries.
  No node's log file passed 2.5 MB, and each lists the last 4,096 epochs. A ninth node, away all year, returned and took its share.
- 2,000 nodes agree on every epoch. Over 10 s with a wave of 30, the busiest voter sent 0.83, 1.48 and 2.75 MB of events and heartbeats at 500, 1,000 and
  2,000 nodes. No other node sent more than 8 kB at any size.

Both take minutes. The ordinary tests run the year on the consensus layer alone.

## On separate machines

Sixty virtual machines of 5 cores ran 10 nodes each. Sixty more each ran a gateway and the load on 34 disks: 4 KiB
operations, 40% writes. Their network went through tunnels in user space, which took more processor time than the nodes did and made the median request
take 5 ms, or 20 on the worst host. Their processors may differ by a factor of two. This is one run, made before catching up learned to pace itself.

| 40,020 disks, 252,000 operations a second | p99.9: median host, worst | Longest stall | |
| --- | --- | --- | --- |
| calm, for 14 s | 31 ms, 108 ms | 136 ms | |
| a zone of 30, with no voter, stops for 20 s | 39 ms, 116 ms | 255 ms | caught up 12 s after its start |
| another | 29 ms, 104 ms | 159 ms | 8 s |
| 60 nodes join | 38 ms, 272 ms | 494 ms | members after 1.4 s, balanced after 112 s |
| a zone of 33 is killed for 20 s, just after a cold start | 120 ms, 303 ms | 503 ms | caught up 6 s after its start |

The last row's longest stall is in its first second, in which the gateways dial every node; after that it is 266 ms.
After every node was killed, all had settled 10 s after the start. Creating the disks took 5 s.

**From a node's request to its epoch on the last node** (goal: 250 ms).

| | Epochs | Took |
| --- | --- | --- |
| departures | 4 | 46 to 188 ms |
| rejoins and joins, which then waited up to 150 ms for one another | 34 | 54 to 287 ms; **6 missed** |
| rejoins on one machine, in the first month above, with the present 100 ms | 16 | 85 to 294 ms; **1 missed** |
| any epoch, from the first node that has it to the last | 336 | 18 to 108 ms |

The hosts' clocks differed by some 50 ms. Each one's error was taken from the epochs themselves, which hides any delay that a host always has;
uncorrected, the slowest rejoin took 322 ms. A node that has caught up, and a handover, wait up to 400 ms for their epoch on purpose: no I/O waits for them.

**Growth** (goal: 80% of linear). The peak rate, with as many load hosts as storage hosts and 20 disks on each. So that Paddock is measured and not the tunnels,
a host's ten nodes had only 40% of one core. That core was full, and the tunnels' threads were about a third busy.

| Nodes | 16 in flight on each disk, as from QEMU | Of linear | 4 in flight | Of linear |
| --- | --- | --- | --- | --- |
| 150, three runs | 49,400 to 50,700 | | 33,700 to 36,800 | |
| 300, three runs | 85,100 to 88,100 | 86% | 55,100 to 61,200 | 83% |
| 600, one run | 160,600 | 80% | 105,500 | **77%, missed** |

The shares compare medians. At 600 nodes the hosts fell out of step after the first pair of runs, so the later sums mean nothing: they were 259,000 and 77,000.
At the deeper peak 102 of 1,200 disks stalled for over a second. Without the confinement, and with 3,000 operations a second from each host,
the median request took 2.5, 3.3 and 3.3 ms at the three sizes.

To repeat this, put `paddock` and `paddock-bench` in one folder on each host. Each step below is an argument of `paddock-bench host`, whose `--help` explains them.

1. On host 0, `found`. On every storage host, `enrol 1 11` and `start 1 10`. On every load host, `gateway`.
2. On host 0, `disks 34 load-N-` for each load host N, and `disks 38000 vm-`.
3. On every load host at once, `load fill 34 --fill`, then `load wave 34 --sizes 4K --rate 4200 --duration 39s`.
4. Meanwhile, `wave 20s 1 10` on the three hosts of a zone, or `start 11 11` on all. For the peak, leave out the rate and `confine` the storage hosts.
5. Copy the hosts' logs into one folder, and give it to `paddock-bench summary`.

## Extrapolated

None of this was measured.

- **Data.** A node held about 10 MiB, not 10 TB. Catch-up follows what was missed, but a rebalance follows what is stored:
  60 joiners would each fetch 9 TB, which is 26 hours at 96 MiB a second.
- **Gateways.** Voters hear every gateway as they hear every node, but less often the more there are. With 1,000 hypervisor hosts beside the 600 nodes
  a voter would get 1.7 times the heartbeats, and use some 7% of a core and 16 MiB more.
- **Links.** A disk reaches 48 nodes, so with all 40,000 attached a node has at most about 3,200 links from gateways.
- **Start-up** with 2.5 million objects reads the index, some 100 MB, from the device and not from memory.

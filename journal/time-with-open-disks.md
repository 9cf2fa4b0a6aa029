# Where the time goes with slow drives and open disks

*10 January 2027. [The earlier table](where-the-time-goes.md) had drives in memory, and few open disks.*

## Before any change

Commit 5afeaddb ran on 32 otherwise idle cores, without link-time optimisation, once for each kind of drive. The run with 0.1 ms was profiled meanwhile.
It had 40 nodes in 20 zones, 255 gateways and 200,000 disks. Of those, 40,000 were open, and had a block in each of their slots. 128 guests made 1,000 checked requests a second, on two gateways with cores of their own.
The drives were files behind FUSE, good for 50,000 requests and 500 MB a second. No answer was wrong. Each cell has the figure for 0.1 ms, and then that for 2 ms.

| Requests, ms | Median | p99 | Longest | Limit of the longest |
| --- | --- | --- | --- | --- |
| calm | 1.4; 2.9 | 3.7; 7.0 | 17; 45 | 0.5; 4 |
| `maintenance begin` | 1.8; 3.3 | 15; 39 | 33; 72 | 2; 9 |
| the zone stops | 1.6; 3.0 | 7.8; 9.1 | 25; 26 | 2; 9 |
| a host crashes meanwhile | 1.7; 3.0 | 12; 22 | 44; 77 | 4; 13 |
| both return | 1.9; 3.2 | 28; 14 | 93; 47 | 2; 9 |
| a zone dies | 1.8; 3.3 | 40; 21 | 100; 79 | 4; 13 |
| then a host | 1.8; 3.3 | 22; 17 | 70; 69 | 4; 13 |
| they return | 1.9; 3.2 | 28; 11 | 106; 39 | 2; 9 |
| all disks close | 3.5; not reached | 65 | 192 | 0.5 |
| four nodes lose the grantors for 9 s | | | not run; **the cluster was not healthy again after five minutes** | 2; 9 |

A request's limit is two turns of the drive, since it may arrive just after a commit has begun, and 0.3 ms of sending. An epoch can make it do all that twice, 1 ms apart. A silent replica adds a hedge. The load's own timer adds about 1 ms to every figure.

| Seconds | Took | Limit | Half; 90%; last of the returning nodes |
| --- | --- | --- | --- |
| `begin` | 1.5; 2.0 | 0.7 | |
| the return of three nodes | 11; 27 | 1.2 | started 1.2, 1.3, 1.3; 0.9, 0.9, 0.9. Rejoined 1.4, 1.7, 1.7; 1.1, 1.1, 1.1. All were up together, at 9.8; 26. |
| their return after the deaths | 13; 29 | 1.2 | started 1.3, 1.4, 1.4; 1.0, 1.7, 1.7. Rejoined 3.1, 3.4, 3.4; 1.3, 2.8, 2.8. Up at 11; 28. |

The limit of `begin` is its processor time, spread over all cores. That of a return is the start, three epochs, and the 3 MB that each drive had missed.

| % | Computing | In the kernel, mostly sending | Idle | Drives have a request | Of the drives' capacity |
| --- | --- | --- | --- | --- | --- |
| calm | 7; 8 | 6; 6 | 87; 86 | 1; 17 | 0.2; 0.4 |
| `begin` | 29; 45 | 12; 13 | 59; 42 | 4; 31 | 1.2; 0.7 |
| the crash | 16; 12 | 9; 6 | 75; 82 | 2; 13 | 0.5; 0.3 |
| the return | 26; 15 | 13; 7 | 58; 78 | 3; 17 | 1.0; 0.5 |
| a zone dies | 18; 13 | 9; 6 | 71; 81 | 1; 14 | 0.4; 0.3 |
| all disks close | 52 | 31 | 16 | 1 | 0.4 |

- **A return waits.** Drives and cores are idle, and it takes 2.4 times as long on the slower drives. So the catch-up does one thing at a time.
- **The longest stalls come with epochs, and the last to finish is a voter.** The busiest control thread took 0.5 to 2.9 s in each phase with a large epoch, and the median one 0.06 to 0.14. Only the voters feed the gateways.
- **Closing is the only phase that fills the machine.** The gateways' workers took a third of it, the control threads a quarter, and the busiest of those 5.3 s of the 10.

## After the cures

Commit 3275c786 ran the same load three times on drives of 2 ms, with the release profile. [The single runs](runs-on-slow-drives.md#255-gateways-in-turn-with-040) have every step, beside those of 0.4.0.

| | Took, s | Limit | Half; 90%; last, in the first run | Median; p99; longest request, ms | Cores idle; in the kernel, % | The busiest control thread, s |
| --- | --- | --- | --- | --- | --- | --- |
| calm | | | | 2.7; 4; 12 to 20 | 85; 8 | 0.2 |
| `begin` | 1.3 to 2.1 | 0.7 | 1.5; 1.5; 1.5 | 3.0; 24 to 40; 50 to 78 | 33 to 42; 21 | 0.3 to 0.5 |
| the crash | | | | 2.7; 9 to 17; 59 to 145 | 71; 12 | 0.9 to 1.0 |
| the return | 4.8 to 5.2 | 1.2 | 4.7; 4.7; 4.7 | 2.8; 11 to 14; 29 to 40 | 50; 18 | 0.9 to 1.2 |
| a zone dies, until it is covered | 2.1 to 2.7 | 1.3 | 2.1; 2.1; 2.1 | 2.7; 9 to 12; 70 to 125 | 78; 9 | 0.5 to 0.6 |
| the cut has healed | 5.8 to 9.5 | 1.2 | 5.3; 5.3; 5.3 | 3.0; 1,500 to 3,700; 4,800 to 5,900 | 39; 21 | 1.5 to 1.8 |
| all disks close | 7.8 to 12 | 7 | 4.4; 7.9; 8.3 | 3.0; 10 to 13; 32 to 64 | 26 to 33; 11 | 3.6 to 7.1 |

The limit of closing is its processor time, spread over all cores. A return no longer waits for its drives. **The longest stalls of waves and deaths are as before.** They come with silent deaths, and we did not trace them to one step.

## On separate machines

[The question](separate-machines.md#with-every-disk-open) was how much of a stall is Paddock's. The builds had no link-time optimisation, the drives were in memory, and each event ran once.
Each load host sent a bare packet to three random storage hosts every 5 ms, and timed the second answer. That is a *bare quorum.* Those are not the very hosts of a stalled request, so the comparison holds for many stalls and not for each.

### The machines could not carry 1,000 nodes and 1,000 gateways

These two tries had f2437e7d and [the patches of excerpts](excerpts-at-each-epoch.md).

- **The first** had 100,000 opens outstanding, and wrote to every slot of each disk. The voters lost their quorum, and had none a minute after the openers had been ended. [That was Paddock's fault](boot-storm.md).
- **The second** had 1,000 outstanding, and one block for each disk. One load host's gateways failed to join, so it had 980 gateways and about 196,000 open disks. Opening took five minutes, and the cluster never settled again.
  With no fault, bare quorums took up to 13 s, and the median load host stalled for 1.4 s. Three of the first grantors' hosts were overloaded, and their nodes came and went, with an epoch every two seconds. `maintenance begin` was refused.
  A wave that was made anyway stalled the median load host for 26 s, and a zone's death and return for 31 s. We cut the reading back short, so **that run has no verdict on its answers.**

### Half of that size

Commit 8de98360 ran 500 nodes of 12 drives, 500 gateways and 100,000 open disks, under 15,000 checked requests a second. None of 7.5 million failed or got a wrong answer. A load host stands for ten gateways.

| Requests, ms | Median; p99 | Longest on the median load host | Of that, beyond its bare quorums | Longest of all | Bare quorums: median; p99; longest |
| --- | --- | --- | --- | --- | --- |
| calm | 5.6; 459 | 73 | 44 | 2,302 | 2.8; 90; 1,311 |
| `begin`, of 25 nodes | 4.1; 393 | 188 | 103 | 2,133 | 2.3; 115; 1,311 |
| they stop | 3.6; 246 | 49 | 22 | 1,304 | 2.0; 82; 721 |
| a crash meanwhile | 3.6; 459 | 61 | 37 | 3,619 | 2.0; 82; 1,966 |
| they return | 5.6; 246 | 170 | 109 | 5,049 | 2.8; 98; 1,966 |
| a zone dies | 4.1; 164 | 371 | 305 | 3,899 | 2.3; 66; 426 |
| then a host | 5.6; 131 | 127 | 82 | 7,390 | 3.1; 66; 492 |
| they return | 5.1; 147 | 422 | 322 | 11,916 | 2.6; 74; 2,097 |
| twelve nodes of four zones lose the grantors for 9 s | 5.6; 115 | 321 | 231 | 4,836 | 2.8; 66; 360 |
| that cut heals | 4.1; 98 | 223 | 93 | 5,643 | 2.3; 57; 524 |
| a cold start, after 4 s without nodes | 6.1; 10,486 | 13,211 | 12,900 | 15,624 | 2.6; 66; 5,243 |

**Calm itself has 44 ms beyond the bare quorums,** so the method cannot see less. Over that, a wave costs the median host about 60 ms, and a zone's death 260. In a wave, one sample in five that passed 100 ms did so beyond its bare quorums, as in calm. When the zone died, over half did.
The longest of all, in the deaths, is not explained. One storage host had 70% of its time stolen, and a slot with a dead replica needs both others. A bare quorum of three random hosts hides that.

| Seconds | Limit | Half; 90%; last | The last one's host had stolen |
| --- | --- | --- | --- |
| `begin`, which took 3.9: the nodes have levelled | 0.3 | 2.7; 3.1; 3.4 | 73% |
| the wave's nodes have rejoined | 0.5 | 1.7; 2.6; 3.0 | 19% |
| they are up | 2 | 28; 33; 35 | 43% |
| the cut has healed: its nodes have rejoined | 0.1 | 0.4; 1.4; 1.5 | 11% |
| a cold start: the nodes have started | 0.5 | 1.7; 2.4; 5.0 | 54% |
| they have rejoined | 1 | 7.0; 7.3; 11 | 61% |
| a load host stalls no disk | 3 | 10; 12; 50 | 66% |

The limits are computed as [before](where-the-time-goes.md#the-third-run). A rejoin's is a decoding of the state, if the node starts, and one epoch.

| % of the storage hosts' cores | Control | Drives | Liveness | Sending | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 0.1 | 2.8 | 0.3 | 8.9 | 17 | 69 |
| `begin` | 0.7 | 3.2 | 0.5 | 8.9 | 13 | 71 |
| the return | 1.3 | 4.4 | 1.2 | 11 | 18 | 61 |
| a zone dies | 3.1 | 3.7 | 0.6 | 9.4 | 12 | 68 |
| the cold start | 1.2 | 12 | 2.6 | 18 | 15 | 42 |

**The hosts wait for epochs to spread.** A wave's epochs reached 90% of the nodes in 14 to 82 ms, and 90% of the gateways in 29 to 111. The slowest epoch of the zone's death took 162 and 85. The last process took up to 2 s more.

**Why rejoins took 8 to 13 s, and a cold start 48 s, is not proved.** Here they took 1.5 and 12 s, with half the nodes, fewer on each host, and [new code](false-alarms.md). That run's cut was also healed by a slower means, whose own delay we had not measured.
In the overloaded try above, fifty nodes had started after 3 s, and rejoined after 52. No epoch began for 30 s of that, while bare round trips took up to 42 s. So we infer that barriers waited for starved hosts. No log says so.

### Opening and closing

The half-size run showed a fault that no bare quorum excused, and that came with no epoch. The voters' hosts sent 100,000 segments a second, which is all that a tunnel carries, and replicas did not answer for seconds. We infer that they lagged behind the log.
Another set of machines then ran 3275c786, which [paces opens and closes](boot-storm.md). Its hosts were calmer, so the gain is not all the code's. None of its 2.1 million requests failed or got a wrong answer.

| Longest stall, ms: on the median load host; of all | 8de98360 | 3275c786 |
| --- | --- | --- |
| calm, before the disks open | 48; 291 | 23; 101 |
| 98,000 disks open, in 24 to 50 s and in 28 s | 12,204; 42,790 | 58; 480 |
| all of them close at once | 9,210; 15,335 | 141; 525 |

The second closing was not seen to end: the control threads were still at work 70 s later, when we stopped. The storm at full size was not repeated.

## A failure: a head start for the excerpts

After an epoch, the leader may review its slots before it feeds its gateways. `--example wave` times that review at 25 to 81 ms for 12,000 drives. Commit 39492cb5 made the leader's plans wait until the excerpts had left.
Among 12 nodes with 200,000 disks and 32 gateways, on a busy machine, the last gateway had the median epoch after 48 and 41 ms without that, and after 42 and 34 with it. The slowest epochs took 142 and 79, against 70 and 107.
That is within the noise, so d5111491 took it out. The reviews are spaced, and seldom follow an epoch at once. The last gateway never took under 23 ms, even when all nodes had the epoch within 1. We suspect each voter's search for the changed slots.

## What stands in the way

1. **Gateways' excerpts are cut only after the commit.** A voter with 125 gateways needs [43 to 74 ms](excerpts-at-each-epoch.md) for a wave's epoch, and every guest of the last gateway waits for that. Nodes work such an epoch out during its barrier. Voters could cut the excerpts then too, which was not tried.
2. **Opening levellings visits all drives several times, on every node.** `may_stand_in` and its like were the top named cost of every control thread in the overloaded try. A flapping host makes each node pay that every two seconds.
3. **A starved host keeps its seats.** It is suspected, covered, cleared and filled again, and each step is an epoch for everyone.
4. **A wave's return takes 35 s,** with idle cores and next to nothing to copy. Its handovers came 6 s apart. We did not trace that.
5. **The testbed.** In calm, one bare quorum in a hundred took 10 to 90 ms. No such run can show a longest stall of 100.

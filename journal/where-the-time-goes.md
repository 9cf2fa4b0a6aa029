# Where the time goes at full size

The main job had never run at its full size: 1,000 nodes of 12 drives in 20 zones, with 200,000 disks. It ran three times on [separate machines](separate-machines.md#the-main-job-at-full-size).
**No run met the goal of 100 ms, and the testbed misses it with no fault at all.** The checked loads that ended made 117 million operations, with no error and no wrong answer.

## The testbed

| | First run | Second | Third |
| --- | --- | --- | --- |
| commit, without link-time optimisation | 165cf873 | 39a20e49, and the 11 commits up to 726eb021 | 82d4fa2d |
| storage hosts × cores; nodes on each | 100 × 8; 10 | 200 × 4; 5 | the same |
| loads that ended with a verdict | 47 of 100 | 100 of 100 | 99 of 100 |

Fifty more hosts of 4 cores each had a gateway with 80 loaded disks, so the loaded disks lay on all drives. Requests were of 4 KiB, 40% writes, with a Zipf exponent of 0.5, in an open loop. A stall counts from when a request was due.
The drives were files in memory, and a loaded disk held 2 MiB. So **no figure includes the time of a real drive, or of copying much data.** A node that "dies" was frozen, and closed no connection.
Each event ran once in each run, unless noted. The events followed each other within seconds, so a phase can inherit the backlog of the one before.

The hosts are virtual machines, and their network goes through tunnels in user space. In calm, the median storage host had 5% of its cores stolen, and 17 of 200 had 30 to 60%.
**A host that is robbed so cannot pass many more packets, and then queues them for seconds.** Each load host therefore also timed bare UDP round trips to all storage hosts, which show what the testbed alone costs.
The events ran at 75,000 operations a second, because the first run could not carry 250,000.

## The third run

Times are seconds since the phase began on its first host. The command reached the hosts up to a second apart. The wave is the run's second, of 50 nodes.

| Phase | Time | Limit | Half; 90%; last | of what |
| --- | --- | --- | --- | --- |
| `maintenance begin` | 4.4 | 0.3 | 2.4; 2.6; 3.0 | 950 nodes have levelled their slots |
| the stop | 1.3 | 0.05 | 0.8; 1.2; 1.3 | 50 have exited |
| a crash meanwhile, until stand-ins cover it | 2.1 | 1.1 | 1.7; 1.7; 2.0 | 734 have levelled |
| the return | 42 | 2 | 3.3; 4.2; 6.2 | 51 have started |
| | | | 5.9; 8.2; 11.4 | have rejoined |
| | | | 27; 32; 42 | are up |
| a zone of 50 dies, until stand-ins cover it | 6.3 | 1.3 | 3.2; 3.7; 5.5 | 950 have levelled |
| a cold start, until no disk stalls | 48 | 3 | 3.5; 4.5; 12 | 1,000 have started |
| | | | 13; 14; 34 | have rejoined |
| | | | 28; 30; 48 | 50 load hosts have worked off their backlogs |
| | | | 34; 38; 61 | 1,000 are up |

**The limits are computed,** from a round trip of 2 ms, 25 ms for a small epoch to reach 90% of the nodes, and 1 ms of processor time for a handshake.

- `begin` is two epochs, 35 ms of applying for each, and 80,000 handshakes on 760 cores. The stop is one small epoch.
- A crash is the second of silence that makes a suspect, and two epochs. A zone adds `begin`'s work to that second.
- The return is 80,000 handshakes, with one end of each on the returning hosts' 40 cores, three epochs, and 40 MB of missed writes for each of those hosts.
- A cold start is an election, two entries, one heartbeat of 1.9 s, and the guests' 95,000 links.

| Requests, ms | Median | p99 | Longest on the median load host | Longest of all | Bare round trips: median; p99; longest |
| --- | --- | --- | --- | --- | --- |
| calm | 2.8 | 53 | 37 | 477 | 2.0; 33; 262 |
| `begin` | 3.8 | 82 | 164 | 891 | 2.3; 61; 721 |
| the stop | 3.3 | 57 | 183 | 752 | 2.0; 53; 1,180 |
| the crash | 3.3 | 31 | 79 | 221 | 2.3; 33; 360 |
| the return | 3.6 | 74 | 557 | 948 | 2.3; 57; 2,621 |
| one host dies | 3.1 | 31 | 61 | 496 | 2.0; 29; 262 |
| a zone dies | 4.1 | 74 | 605 | 1,298 | 2.6; 45; 1,049 |
| then another host | 3.3 | 33 | 112 | 266 | 2.3; 25; 328 |
| they return | 3.8 | 53 | 302 | 587 | 2.6; 45; 1,835 |
| 20 nodes are cut off from the grantors for 9 s, and after | 3.3 | 115 | 1,538 | 14,146 | 2.3; 66; 5,243 |
| all eight voters die for 10 s | 3.1 | 82 | 97 | 9,780 | 2.0; 49; 524 |
| one gateway is replaced, on its own host | | | | 262 | |
| the cold start, after 3 s without nodes | 8.2 | 21,000 | 30,192 | 47,347 | 2.3; 197; 4,194 |

The longest of all is mostly the testbed's: in calm it fell on a load host with 60% stolen. **The median load host shows the product.** Beyond calm's 37 ms, a large epoch or a burst of handshakes costs it 130 to 570 ms.

| % of the storage hosts' cores, until 90% had finished | Control | Drives | Liveness | Other threads | Sending | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 0 | 5.6 | 0.4 | 2.1 | 12.6 | 0 | 9.5 | 70 |
| `begin` | 3.3 | 9.4 | 1.8 | 4.3 | 15.9 | 0 | 12.4 | 53 |
| the stop | 6.3 | 5.9 | 0.7 | 2.5 | 13.1 | 0 | 11.0 | 60 |
| the crash | 2.6 | 5.8 | 0.6 | 2.4 | 12.6 | 0 | 11.4 | 64 |
| the return | 4.0 | 7.8 | 2.2 | 6.4 | 15.2 | 0 | 12.3 | 52 |
| a zone dies | 5.6 | 8.5 | 1.6 | 4.5 | 16.9 | 0 | 12.5 | 51 |
| the cold start | 2.3 | 12.1 | 2.4 | 14.5 | 20.4 | 0 | 9.5 | 39 |

"Sending" is the time outside our processes, which a profile shows to be the tunnel and the kernel's network threads. Our threads' own system calls count as theirs.

**The hosts mostly waited, and for these things.**

| Phase | They waited for | Why the last were last |
| --- | --- | --- |
| `begin` | the first epoch, 1.5 s; the levellings, 1.5 s; the gathering of reports and the second epoch, 1.1 s | The last node's host had 54% stolen. |
| the stop | the command, and their own goodbyes | |
| the crash | the second of silence, and the gap between two epochs | No tail. |
| the return | Decoding the snapshot, 3 s. Five epochs of arrivals, 8 s. Two passes of fills on only ten hosts, 20 s. | The last host had 38% stolen, and installed three epochs 11 to 12 s late. |
| the cold start | Decoding, 4 s. The voters' starts and the first entry, 9 s. The entry with the drives' boots, 2 s. Guests' links and resyncs among 1.5 million dials, and their backlogs, 15 s. | The last node shared a host with 32 to 36% stolen, and missed the first entry. The last load host had 59%. |

### The other events

- **`begin` was refused in two waves of three,** after 16 and 18 s. The one at 250,000 a second named a slow link, to the host that was also the last to return. The other came 50 s after the false alarm, while 2,238 slots still had stand-ins, and we did not keep its message.
  Both zones were stopped anyway. The median load host then stalled for 554 ms at the stop, and for 712 at the higher rate.
- **Stand-ins covered a dead host** after 1.6, 2.1 and 2.1 s. In the wave after the false alarm they took 3.7 s.
- **The false alarm stalled 281 slots.** The 20 nodes lay in four zones. Nodes that cannot reach the voters confirm no barrier, so no epoch could give them stand-ins before their leases ended. They rejoined 8 to 13 s after the cut had healed.
- **The voters hold data,** and are in eight zones. Their death stalled nine loaded disks, as slots with two of them would.
- **250,000 operations a second were carried,** with a median of 7 ms, where a bare round trip took 4.6. In calm the median load host's longest stall was 105 ms, and in the wave 177 to 937. But three to eight load hosts stalled disks in most phases, and 24 at the crash. One fell 48 s behind.
- **Sixty joins** at that rate stalled the median load host for 143 ms. We did not wait for their moves: 42,000 slots were still moving after 28 s, and after 48 s in the second run.
- `status` took 0.8 and 1.1 s, and `disk list` 2.1 s. Creating the disks took 39 s.
- The median node had 58 MiB before the disks were made, 268 MiB after, and about 300 under load. The largest reached 657 in the cold start.

## The first run

| Phase | Time | Half; 90%; last | Requests, ms: median; p99; median host's longest; longest | % of cores: our threads; sending; stolen; idle | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| calm | | | 4.1; 57; 69; 248 | 10; 13; 9; 68 | |
| `begin` | gave up after 15 | 14; 15; over 17 | 4.6; 295; 970; 11,414 | 21; 14; 10; 56 | A host with 61% stolen queued packets for 7 s. |
| the stop | 2.5 | 2.4; 2.4; 2.5 | 4.1; 180; 3,890; 8,603 | 20; 13; 8; 59 | That host's nodes had lost their leases. |
| the crash | not covered in 9 | | 3.8; 180; 12,861; 13,605 | 22; 12; 7; 59 | The same. |
| the return | 63 | 43; 61; 63 | 4.6; 295; 24,101; 37,095 | 24; 14; 8; 54 | The same. The grantors' liveness threads were full for 25 s. |
| a zone dies | not covered in 28 | | 5.6; 180; 12,763; 13,747 | 17; 15; 10; 59 | Two slow hosts held every epoch at its barrier. |
| the cold start | nothing served in 55 | | | 29; 17; 8; 46 | Only 166 nodes rejoined in each epoch. |

## What changed between the runs

The second run has both new code and smaller hosts, so **its gains cannot be split between the two.** The second and third differ only in code, and in which machines we were given.

| | First | Second | Third |
| --- | --- | --- | --- |
| `begin`, s | gave up | 5.5 | 4.4; refused twice |
| the median load host's longest stall in a wave with a crash, ms | 24,101 | 561 | 557; 554 |
| a dead zone is covered, s | not in 28 | 7.9 | 6.3 |
| one host's return, s | 19 | 6.5 | 13 |
| cold start: 90% have rejoined, s | half had not after 55 | 15 | 14 |
| cold start: the first requests are served, s | | 31 | 14 |
| cold start: 90% of the load hosts stall no disk, s | | 40 | 30 |

Most of the cures are for the storm of handshakes and heartbeats, and have entries of their own. These three came from the runs themselves.

- **One entry holds a cold start's arrivals** (cb517839). An arrival of twelve drives has 1.6 kB, so a batch held 166. The first entry set off all dials, and the next two came 22 and 16 s later. In the second run one epoch took all 1,000.
- **Catch-ups wait until the drive's boot is logged** (82d4fa2d), while most drives of a large cluster catch up. No drive serves a guest before that entry. In the second run all fifty gateways began within one second, 20 s after the rejoins, just when the dials had ended.
  We infer that the dials kept the voters from logging it, since no log shows their side. With the change the gap was 2 s.
- **A levelling asks once for each drive whether its slots are to move** (bdc3fbc0). That was an eighth of the epoch in a profile. On a busy machine, `--example wave` took 35 to 176 ms before and 46 to 47 after, so it shows no gain.

**Wrong guesses.** The hosts sent 600 segments a second for each idle node, and we suspected TCP's keepalive. But that runs every 20 s, and the count probably includes the tunnel's own.
The second run's "false alarm" froze 20 nodes in 20 zones, which is a real loss of quorums, and stalled disks for as long as it lasted.

## What stands in the way

1. **Every node applies every large epoch.** A wave's return has three or four epochs of arrivals that took 260 to 470 ms to reach 90% of the nodes, where rehearsed ones took under 60. The profile of one shows `MoveIndex::add` and allocation. Rehearsing them is the next step.
2. **Handshakes come in bursts.** `begin` makes 86,000 in three seconds, and a cold start 1.5 million. The p99 of bare round trips doubles meanwhile.
3. **Every node holds all disks and slots,** which take 210 MiB at this size. The goal of 64 MiB needs nodes that hold only their own slots' disks, as gateways do. That was not tried.
4. **A start decodes the snapshot for 3 to 4 s.** Nearly half of that time is in postbag's reader, which passes each byte through every enclosing struct. [Format 4](format-4.md) may still change its library.
5. **Detaching many disks costs every drive time,** probably for their lost hints. When 4,000 were detached at once under overload, each drive's thread took about 125 ms, and other guests stalled for up to 9 s. Over two fifths of that time went on look-ups in the state's trees.
6. **A thousand nodes that start at once beside a lone founder may never come up.** The first to arrive, ten nodes on one host, apparently became the grantors, and filled its tunnel. After 140 s nearly all others were away. The later foundings started one node in each zone first, and the rest over 25 s.
7. **A testbed that is calm.** Until bare round trips stay under 20 ms, no run can show a longest stall of 100.

**Superseded in part by [the runs with open disks](time-with-open-disks.md).**

# Where the time goes at full size

The main job has 1,000 nodes of 12 drives in 20 zones, with 200,000 disks. It ran four times on [separate machines](separate-machines.md#the-main-job-at-full-size).
**No run met the goal of 100 ms, and the testbed misses it with no fault at all.** The checked loads that ended made 199 million operations, with no error and no wrong answer.
**The fourth run has the latest code, and its stalls are longer than the third's.** Its machines were robbed of far more processor time, so it shows no gain in stalls, and cannot rule out a loss.

## The testbed

| | First run | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| commit, without link-time optimisation | 165cf873 | 39a20e49, and the 11 commits up to 726eb021 | 82d4fa2d | 5f3bcebe, and the five commits from 350f9f4a to 0dd79ca0 |
| storage hosts × cores; nodes on each | 100 × 8; 10 | 200 × 4; 5 | the same | the same |
| loads that ended with a verdict | 47 of 100 | 100 of 100 | 99 of 100 | 50 of 50 |

Fifty more hosts of 4 cores each had a gateway with 80 loaded disks, so the loaded disks lay on all drives. Requests were of 4 KiB, 40% writes, with a Zipf exponent of 0.5, in an open loop. A stall counts from when a request was due.
The drives were files in memory, and a loaded disk held 2 MiB. So **no figure includes the time of a real drive, or of copying much data.** A node that "dies" was frozen, and closed no connection.
Each event ran once in each run, unless noted. The events followed each other within seconds, so a phase can inherit the backlog of the one before.

The hosts are virtual machines, and their network goes through tunnels in user space. In the third run's calm, the median storage host had 5% of its cores stolen, and 17 of 200 had 30 to 60%.
In the fourth's, the median had 18% stolen. Over 30% were stolen from 66 storage hosts, and from 18 of the 50 load hosts.
**A host that is robbed so cannot pass many more packets, and then queues them for seconds.** Each load host therefore also timed bare UDP round trips to all storage hosts, which show what the testbed alone costs.
The events ran at 75,000 operations a second, because the first run could not carry 250,000.

## The fourth run

The events came in this order: calm, a refused `begin`, five gateways' replacements, one host's death, a zone's, the voters', three waves, and a cold start. Before the waves, the node that takes the admin's requests was restarted with ad1c2fa2.
The false alarm, the joins and the full rate were not repeated. The loads made 82 million operations, and no status that we sampled had a stalled slot.

| Requests, ms | Median | p99 | Longest on the median load host | Longest of all | Bare round trips: median; p99; longest | The third run's two longest |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 9.2 | 197 | 168 | 4,082 | 4.6; 131; 918 | 37; 477 |
| the first wave, from `begin` to the end of its return | | | 1,571 | 7,494 | | 557; 948 |
| the second | | | 1,082 | 10,882 | | |
| the third | | | 965 | 4,085 | | |
| one host dies | 6.1 | 131 | 253 | 1,063 | 3.6; 98; 590 | 61; 496 |
| a zone dies | 7.7 | 246 | 1,773 | 4,811 | 4.1; 147; 1,311 | 605; 1,298 |
| then another host, just before the zone was covered | 6.7 | 147 | 416 | 1,832 | 3.8; 123; 721 | 112; 266 |
| they return | 7.2 | 213 | 826 | 9,283 | 4.1; 147; 3,408 | 302; 587 |
| all eight voters die for 10 s | 6.7 | 131 | 151 | 10,209 | 4.1; 98; 393 | 97; 9,780 |
| five gateways are replaced, each on its own host | | | 248 | 489 | | 262, for one |
| the cold start, after 4 s without nodes | 14 | 42,000 | 60,145 | 62,974 | 4.1; 426; 23,069 | 30,192; 47,347 |

| Longest stall, ms: on the median load host; of all | First wave | Second | Third | The third run's |
| --- | --- | --- | --- | --- |
| `begin` | 444; 6,840 | 516; 6,327 | 425; 897 | 164; 891 |
| the stop | 337; 985 | 207; 2,512 | 184; 1,829 | 183; 752 |
| the crash | 145; 517 | 355; 3,376 | 380; 1,991 | 79; 221 |
| the return | 1,571; 7,494 | 982; 10,882 | 965; 4,085 | 557; 948 |

| Times, s | Fourth run | Third |
| --- | --- | --- |
| `maintenance begin` | 24; 84; 9.1. Two more were refused. | 4.4. Two more were refused. |
| half of a returning wave have started | 2.2; 2.4; 1.8 | 3.3 |
| half of them are up | 37; 41; 45 | 27 |
| until stand-ins cover a host | 3.4; 4.7; 6.6 | 1.6 to 3.7 |
| until they cover a zone | 14.5 | 6.3 |
| a cold start: half have started; half have rejoined | 2.2; 12 | 3.5; 13 |
| the first requests are served | 20 | 14 |
| no disk stalls on 90% of the load hosts; on any | 72; 95 | 30; 48 |
| `status`; `disk list` | 0.5 to 0.6; 3.3 | 0.8 to 1.1; 2.1 |

| % of the storage hosts' cores, until 90% had finished | Control | Drives | Liveness | Sending | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 0.1 | 7.1 | 0.5 | 12.0 | 23.3 | 53 |
| the third wave's `begin` | 4.4 | 9.0 | 1.5 | 14.1 | 20.4 | 46 |
| its return | 3.6 | 8.3 | 2.0 | 14.8 | 18.9 | 47 |
| a zone dies | 4.8 | 8.2 | 1.2 | 14.5 | 17.6 | 49 |
| the cold start | 1.7 | 11.6 | 2.5 | 17.9 | 17.6 | 40 |

- **A wave now begins beside slow hosts, and waits for them.** The first `begin` was refused after 16 s: "the writes of the gateway g42 do not reach every node". That led to [the second half of the fix](bugs/one-slow-link-refuses-every-wave.md#fix).
  The three later waves were approved, and status named slow links and missed writes just after each. In the first two, over 99% of the slots had stand-ins after 10 and 12 s. The second's last levelling ended on a host with 44% stolen.
  The other refusal was right: "h8n1 is still catching up". We had asked 13 s after we stopped waiting for the second wave's return.
- **Starved hosts kept the cluster unsettled.** Some were suspected again and again, and a few lost their leases or had drives that seemed to hang. Each suspicion opens some 750 levellings, and calls off as many moves.
  So we stopped waiting for each return, the first after 100 s and the others after 62. The cold start began soon after 26,000 slots still had stand-ins, and six nodes were not up 128 s later.
- **The voters' death** stalled disks on 12 load hosts until the voters returned, as before.
- **`gateway restart` took 17 to 31 s,** during which the old process served. The guests stalled for 222 to 489 ms at the handover. Meanwhile the successor warned every 10 s that the old process had yet to pass its connections on.
- The median node had 270 MiB in calm. The largest reached 908 in the cold start. Creating the disks took 41 s.

### What each change gained

The first two were timed by `--example wave` on a busy machine, without link-time optimisation. Each figure is the least of three tries, in one run.

| Change | By itself | At full size |
| --- | --- | --- |
| **An entry indexes its moves only when that is cheaper than searching them** (2a532cae). A wave's moves have an index already. | A wave that arrives in five parts takes 27 ms to apply in place of 99, and its longest entry 6 in place of 32. | Epochs of arrivals that opened no levelling reached 90% of the nodes in 73 to 335 ms, against 260 to 470. A small epoch took 45 to 90 here, against 25. The guests' stalls show no gain. |
| **[A reader of our own](format-4.md#numbered-fields) for the snapshot** (350f9f4a) | Decoding takes 0.46 s in place of 2.0. | The median node started after 1.8 to 2.4 s, against 3.3 to 3.5. |
| **A failure: a drive lists its own slots before it goes through many detached disks** (26a6c775, taken back in 5420fd58) | not timed | Reading 4,000 disks back and detaching them cost each drive about 400 ms. Detaching had cost 125 in an earlier run. |

We took the last for a gain without measuring it, from an estimate of 2 ms for a pass over all slots. Fifty gateways detach at different times, so each drive probably made fifty such passes, with a cold cache. We did not profile that, and did not repeat the run without the change.
We did not extend rehearsals to arrivals. Large ones are announced already, and we believe that the returning nodes' other events come between the announcement and its epoch.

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

1. **Every node applies every large epoch.** Arrivals are now cheap, and the next cost is the opening of levellings during a wave. In the fourth run such epochs mostly took 180 to 400 ms to reach 90% of the nodes, even for one levelling, where a rehearsed wave's 39,000 took 85 to 141.
   In `--example wave`, the longest entry of another host's failure takes 37 to 46 ms. We suspect its search of all slots for the levellings that are due.
2. **Handshakes come in bursts.** `begin` makes 86,000 in three seconds, and a cold start 1.5 million. The p99 of bare round trips doubles meanwhile.
3. **Every node holds all disks and slots,** which take 210 MiB at this size. The goal of 64 MiB needs nodes that hold only their own slots' disks, as gateways do. That was not tried.
4. **A few starved hosts set the pace of a wave.** `begin` waits for their levellings, and their suspicions keep making epochs. The choice of stand-ins does not avoid them.
5. **Detaching many disks costs every drive time,** probably for their lost hints. When 4,000 were detached at once under overload, each drive's thread took about 125 ms, and other guests stalled for up to 9 s. Over two fifths of that time went on look-ups in the state's trees. One cure [failed](#what-each-change-gained).
6. **A thousand nodes that start at once beside a lone founder may never come up.** The first to arrive, ten nodes on one host, apparently became the grantors, and filled its tunnel. After 140 s nearly all others were away. The later foundings started one node in each zone first, and the rest over 25 s.
7. **A testbed that is calm.** Until bare round trips stay under 20 ms, no run can show a longest stall of 100.

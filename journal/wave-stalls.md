**Superseded in part by [heartbeats on demand](heartbeats-on-demand.md) and [bounded dials](bounded-dials.md).** Those replace the allowance of heartbeats and the rates of dials.

# What guests waited for during a wave

With stand-ins, a wave among 30 nodes stalled guests for 88 to 229 ms, against 11 to 38 before. [The first cause](stand-ins.md#writes-made-the-first-pass-break-its-pace) left 70 to 210.

## How the others were found

The load logged each operation that took over 4 ms, and each worker logged what its oldest request waited for after 8 ms. Those lines, the epochs and the samples of `perf` went into one timeline.
`perf record -e sched:sched_switch --filter prev_state==2 -g` showed where threads slept in the kernel.

| Cause | Evidence | Cure |
| --- | --- | --- |
| Linux grows a process's table of descriptors at 64, 128 and 256, and then waits for an RCU grace period. A wave makes all nodes pass such a size together. | In one wave, drives' threads slept 21 times in `expand_files`, and the ports' threads 14 times. | The table is grown before any thread starts. |
| One epoch made 24 drives dial 18 others each. A TLS handshake costs each end about a millisecond here. | For 0.3 s after `begin`, the ports' threads took over a core, mostly for signatures. | A drive dials one source each 20 ms. A worker dials one returning drive each 100 ms. |
| Each new link hastened a heartbeat to eight voters. That also used up the allowance which reads need after a handover. | The liveness threads took eight times their usual share. | Resyncs share one heartbeat each 100 ms. |
| A limping host answers hundreds of requests late at once. Each raised the hedge delay by a seventh, up to its limit of 40 ms. | On five hosts, reads waited 50 ms once a second, and had not asked the third replica. | Requests that were late together count once. |
| The other 10 ms: a read put off asking a drive that was `CatchingUp`, even in a slot that it had filled. | The same. | That is decided for each slot. |
| Each write that a first pass refused became a hint, and each hint another walk of the slot. | From reading the code. | A first pass gets no hints. |

Two of these had been ruled out [before](stand-ins.md#looking-for-the-stalls-after-begin-and-after-the-restart): the table of descriptors, and the limit on heartbeats.

## Runs

`paddock-bench maintenance --failures --losses-apart 0s --loop --drive-size 2G --disk-size 64M --away 6s --rate 19000` ran on 32 idle cores, with that logging and without LTO. The two rows of a pair ran in turn. No run had an error.

| | Longest stall, ms | p99.9, ms | The same in calm | The cores waited for their host, s |
| --- | --- | --- | --- | --- |
| only the first cure | 212; 103; 69 | 180; 53; 43 | 12.5; 5.8; 6.0 | 41; 6; 9 |
| all of the table's, but for the workers' dials | 88; 29; 52 | 46; 15; 24 | 7.9; 6.4; 6.0 | 30; 4; 4 |

The changes of the second row were not timed one by one. Each epoch that only followed reports reached all processes within 10 ms, and hardly showed among the slow operations.

## Many drives, and three zones

| Cause | Evidence | Cure | By itself |
| --- | --- | --- | --- |
| A node's drives shared one allowance of hastened heartbeats, although each has its own links. | With eight drives, single requests waited 149 to 162 ms even in calm. The gap between hastened heartbeats is 156 ms. | Each drive adds to the allowance, up to the node's share of the cluster's. | 157 ms became under 10 in a story. |
| In three zones there is no first pass, so writes still broke the fill's pace. | A wave alone stalled guests for 262 ms among 30 nodes. | A drive whose seat nobody holds refuses them too, and gets hints. | A story shows that the pace holds. No quiet run has timed it. |
| A fill waited four seconds for a hung source that it could do without. | From reading the code, after a limp had made a return last 16 s in place of 3. | It gives a late source up if the latest page came promptly. | 4.3 s became under 0.8 in a story. |
| Its report then waited a second for others, since the view showed no stall. | A killed host had not been reported gone after 0.9 s, and a limping one never is. | The report leaves at once if too few holders answer the drive. | 1.25 s became under 0.8 in that story. |

## One run of each case

All ran on 32 cores without LTO, on loop devices in memory, with disks of 64 MiB and at half of the peak. A zone was away for 6 s. No run had an error or a wrong answer. The table has each longest stall in ms, and its p99.9 against calm in brackets.

- **The first series** is of the commit "End a fill promptly beside a holder that hangs", with the logging. The cores waited for their host under 2% as long as they ran.
- **The second** is of `9e473f7a`, which has every cure above. **Its host was contended:** the cores waited 13 to 54% as long as they ran, and the builds took three times as long. It settles nothing about stalls.

| | First | Second |
| --- | --- | --- |
| 30 nodes, calm | 69; 23 | 100; 136 |
| a wave alone | 67 (0.7); 25 (0.7) | 251 (3.6); 310 (2.4) |
| with a kill; a limp, during the catch-up | 27 (0.8); 43 (1.1) | 139 (1.5); 163 (1.6) |
| with a loss of power; a wipe, while down | | 289 (2.0); 888 (7.1) |
| 5 nodes, calm | 37 | 32 |
| a wave alone | 44 (2.3) | 61 (1.4) |
| with a limp | 1,308 (106) | 62 (1.7) |
| 30 nodes in three zones, a wave alone | 262 (17) | 489 (15) |
| with a kill; a limp, during the catch-up | 581; 622 | 2,201; 1,238 |
| two drives die during a reboot | 25, by errors | 4,351, by hanging |
| `wave`: a zone is killed, or else stopped | 25 (0.6) | 90 (1.9) |
| it is paused until it is reported gone; it flaps | 29 (0.7); 40 (0.8) | 61 (1.1); 54 (1.1) |
| 20 nodes join | 183 (4.6) | 758 (22) |

The first figure of each of the first two rows was at 19,000 operations a second. Nothing moved for a zone that was killed, paused or flapping.

**The first series' ratios flatter.** Its calm p99.9 was 12 to 53 ms, against 6 before. A new scheduler had begun to class popular disks as bulk, and workers changed threads ten times a second.
On five nodes and eight cores, the p99.9 in calm, in a wave and with a limp was 16, 26 and 30 ms. Without the bulk class it was 8.3, 12 and 12, and with a thread for each worker too, 6.9, 10 and 10.
Both were changed before the second series. So was the throttling of a disk that works off a backlog, which probably caused the limp's 1.3 s.

**Three figures of the second series need a quiet machine.** The hung drives' 4.4 s may be a backlog on a host that slowed down after the peak was measured, or a real wait. The wipe's 888 ms came after `maintenance end`.
And the wave on five nodes copied 1.82 bytes for each byte missed, against 1.12 in the first series. A slow first pass refuses more writes, which are then copied too.

## What was not done

- **Letting a first pass store writes in objects that it has not compared.** That would spare the second pass, but is unsafe. A consistency check does not look into such an object, so an orphan write could land behind the fill and outlive the check.
- **Sending a first pass no writes at all.** It needs no refusal, but the second pass would copy the hot blocks again. We estimated a tenth more bytes, and five hosts are already near the goal of 1.2.
- **Letting a request outlive an epoch that leaves its slot alone.** The epochs that cost guests anything change most slots, so this would change the fencing rule for little.
- **A lower priority for the thread of the port.** A loaded host could then fail to accept heartbeats' links.
- **Reopening a window that earlier epochs' requests keep shut.** In one seed, a replica answered pings for half a second and was sent nothing else. Its window of 8 KiB held reads that the network had dropped, and one very late answer made them look queued.
  But those reads were of the current epoch, so this would not have helped. That wait remains. It needs a whole window to be lost on a link that stays open.

## With every cure, on a quiet machine

These ran at 8930e4e8 on 32 cores, without link-time optimisation, beside a few emulated guests. The rate was about 19,000 operations a second. Each cell is the longest stall in ms, and p99.9 against calm.

| 30 nodes | calm | wave alone | kill | power off | wipe | limp | two drives die |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `reserved` | 11 | 41; 3.8 | 26; 2.0 | 31; 2.1 | 36; 3.3 | 22; 1.9 | 926 |
| `down` | 11 | 61; 6.1 | 60; 2.9 | 36; 2.4 | 40; 3.9 | 37; 2.2 | 633 |
| `catch-up` | 9 | 33; 2.7 | 36; 3.2 | 18; 1.8 | 19; 1.9 | 29; 2.7 | 621 |
| `catch-up`, three zones | 13 | 68; 5.0 | 1,988 | | | 913 | 756 |

Two drives that hung during a reboot stalled guests for 29 ms in one run. On a contended host, that had once taken 4.4 s.
`maintenance begin` took longest in each run's first wave: 1.3 to 2.3 s.

## Three zones: why a second failure cost two seconds

The leader logged each batch with the gap that it had left, and the load logged every operation. The runs are of `paddock-bench maintenance --nodes 9 --zones 3 --disks 16 --failures kill,limp --moments catch-up --loop`, on eight cores.
A returning drive lacked about 30 MiB of the stalled slots, which it can copy in 0.1 to 0.2 s.

| Cause | Evidence | Cure |
| --- | --- | --- |
| A fill dropped its pace only when the view showed the slot stalled. A killed host is reported gone after a lease, and one that limps never. | Fills ended at their calm rate, and in the order of slots, whether or not guests waited for them. | A source that loses queries with its link, or is silent for 150 ms, *seems down* for two seconds. The fills that guests then wait for go first, unpaced. |
| Reads asked the returning drive, whose answer no quorum can use. It held each for a resync of the object. Epochs overtook those, so gateways asked for longer gaps. | Finished fills waited 250 ms at the leader, three times in a row. | Reads leave such a drive out, as they do one in its first pass. |
| A limping host's late answers counted as wasted round trips, although the reads had long ended without them. | Gateways asked for gaps of 1.8 s. On five hosts, a return beside a limp took 10 s. | Only an operation that is still under way counts. |

| Longest stall, ms | a wave alone | kill | limp |
| --- | --- | --- | --- |
| before, three runs | 268; 38; 30 | 3,441; 1,352; 1,427 | 1,314; 1,216; 912 |
| with the first two cures | 19 | 334 | 495 |

A task used to begin anew when its priority changed. It now goes on, or a source that flaps could keep a long fill from ever ending.
We thought of letting gateways raise the priority, by their repeated writes. But a gateway could then switch every fill's pace off.

On three nodes every slot stalls, and one drive must copy all that it has missed. That took 1.1 to 1.2 s for 360 to 400 MiB, with a handover every 50 ms and no idle moment.

## What is left of a wave's p99.9

These are single runs of a wave alone among 30 nodes, at 19,000 operations a second on 32 idle cores, without link-time optimisation. The zone was away for 3 s. The first row was also the machine's first run, and its calm was bad.

| | Longest stall, ms | p99.9, ms | The same in calm |
| --- | --- | --- | --- |
| as it was | 34 | 19 | 16 |
| a thread for each worker | 36 | 18 | 5.8 |
| no polling | 17 | 8.4 | 5.7 |
| resyncs dial and ask for heartbeats a third as often; `begin` then took 2.0 s in place of 1.3 | 26 | 9.6 | 5.7 |
| the lowest priority for all but the data threads | 26 | 8.6 | 6.3 |
| a niceness of 10 for those, and a thread for each worker | 17 | 6.8 | 6.5 |

**Workers changed threads up to 70 times a second,** and the slow moments after the zone's return came with those moves. One request of 1 MiB was enough to make a worker's queue deep for a period. Its new thread then had no links to the returned drives.
No moment now counts for more than 144 KiB. A wave on 16 cores then made two or three moves. We did not time that by itself.

**In five of the six runs, the worst moment was when the zone's six processes started,** before any epoch. Together they take half a second of processor time, and even the load generator ran up to 15 ms late.
Each makes over 30 TLS handshakes, of which 16 ask who is revoked. Separate hosts would share only the answering side of that.

The commit "Try a low priority for the threads that serve no guest" hides part of it. On 16 cores, with a calm p99.9 of 3.3 to 4.8 ms:

| The other threads have | A wave's p99.9, ms |
| --- | --- |
| the same priority | 23; 11 |
| `SCHED_BATCH` | 15; 22 |
| that, and a niceness of 10 | 14; 8.9 |
| longer time slices than the data threads' 0.2 ms | 29 |

**We took it out again.** Requests wait for epochs and heartbeats, so on a host that guests keep busy it could lengthen the stalls that matter.

The join that stalled for 183 ms was [of a build without rests](who-goes-first.md#what-we-got-wrong-in-the-window), as far as we can tell. When 10 nodes joined 15, no guest's request was held for over 54 ms, and the longest stall came as they started.

## The release build, on a contended host

These ran at `92fcc352`, on 32 cores. **The cores waited for their host 42 to 56% as long as they ran,** and 10% in the run on five nodes. The measured peak of one cluster varied from 22,000 to 41,000 operations a second. No trial had an error or a wrong answer.
Each cell is the longest stall in ms.

| `maintenance` | Operations a second | calm | wave alone | kill | power off | wipe | limp |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `reserved` | 20,425 | 12 | 33 | 26 | 37 | 14 | 58,394 |
| `down` | 11,215 | 37 | 389 | 17 | 6,158 | 14 | 14 |
| `catch-up` | 11,656 | 20 | 106 | 38 | 176 | 1,035 | 5,475 |
| `catch-up`, three zones | 8,621 | 22 | 318 | 826 | | | 907 |

In every stall of over a second, the load generator itself ran 100 to 299 ms late, against 4 to 20 ms in the waves that met the goal. In three zones, 1.25 bytes were copied for each byte missed, and 1.36 on three nodes.

| `wave`: longest stall; longest answer | calm | stop | kill | pause | lose | join |
| --- | --- | --- | --- | --- | --- | --- |
| d397aac3, 26,143 a second | 8; 8 | 24; 17 | 127; 33 | 4,800; 124 | 20,848; 257 | 1,502; 100 |
| now, 27,124 a second | 20; 20 | 15; 15 | 1,332; 64 | 17,073; 204 | 2,077; 114 | 14,415; 438 |

No single answer took half a second, so those stalls were backlogs. The series cannot say whether today's code works one off more slowly. It did copy up to 1.9 bytes for each byte missed meanwhile, where d397aac3 copied 1.0.

The run on five nodes, at 24,985 a second, was cut off after 400 s, and only its last four trials were kept. They stalled for **23 s** (kill, `down`), 26 ms, 329 ms and 14 ms.
**We do not know that the host caused the 23 s.** Each of those trials lasted 40 to 110 s, so the catch-up is slow at that rate.
On eight cores at 12,390 a second, a wave alone stalled for 24 ms, and kills and limps at `down` and `catch-up` for 13 to 22.

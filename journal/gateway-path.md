# Where a request's time goes in the gateway

**The problem.** [The last attempt](short-path.md) found a flat profile, and changed no logic. This one counted instructions, and aimed at half of them.
**That aim is missed, and so are the goals for speed.** The bookkeeping of a read fell to 0.77, and a write's to 0.71. One busy disk gained about a fifth.

## The table

callgrind ran the gateway under `paddock-bench compare --system vhost --nodes 6 --jobs read-latency`, and `write-latency`, with thin link-time optimisation. The machine has no hardware counters.
Each figure is the mean of 500 to 1,000 lone requests of 4 KiB, so it includes two or three whole turns of the loop. callgrind has no VAES, which overstates the cipher.

| Instructions in the gateway's thread | Read, before | After | Write, before | After |
| --- | --- | --- | --- | --- |
| the data's cipher and checksums, which a bare program needs too | 14,800 | 15,000 | 30,300 | 29,900 |
| the core: pieces, locks, quorums, the tracker, floors | 25,300 | 19,200 | 26,100 | 18,800 |
| links, frames and TLS records | 13,100 | 8,000 | 22,600 | 12,000 |
| the virtqueue | 7,000 | 6,600 | 7,700 | 7,100 |
| encoding and decoding | 4,200 | 4,300 | 5,900 | 5,800 |
| the loop and the clients | 6,900 | 5,600 | 7,600 | 6,000 |
| **all** | **71,400** | **58,600** | **100,200** | **79,800** |
| of that, each disk's figures | 70 | 70 | | |
| function calls | 970 | 750 | 1,100 | 950 |
| allocations, in all threads | 9 | 4 | 16 | 10 |
| system calls: sends, receives, waits, the guest's interrupt | 2, 2, 3.2, 1 | the same | 3, 3, 3.1, 1 | the same |

**Each disk's figures cost 0.1%,** against a goal of 1%. The TLS handshakes with which a gateway delivers them had 0.2% of its CPU at a light load, by `perf`.
No receive finds nothing, and each link gets one send in a turn. So we left the system calls alone. [One submission for all sends](io-uring-sockets.md) had been tried.

| The gateway's time before, by `perf record -e cpu-clock` | Kernel | of that, waking and being woken | Data's cipher and checksums | Copies and allocator | Our code |
| --- | --- | --- | --- | --- | --- |
| one disk's reads, 6 drives | 21% | 10% | 8% | 18% | 53% |
| its writes | 29% | 10% | 10% | 20% | 42% |
| eight disks' reads, 48 drives | 44% | 21% | 5% | 10% | 41% |
| quiet VMs, 6 drives | 59% | 35% | 5% | 9% | 27% |

Those are single runs on eight cores of a busy machine. A bare program with the same messages takes 14 µs for a read and 19 for a write, in all its processes on six drives. The gateway alone took 12 to 17 and 19 to 31.
Among 12,000 drives, its largest items were searches of trees by drive and by link. Those are now hash maps. That was not measured again.

## What changed

Each row of the first table is one change's own gain.

- **TLS records are sealed and opened where they lie** (`runtime/net/src/records.rs`). We had [judged that not worth owning](cost-of-an-operation.md#not-tried), at 3%. It was a tenth of a write's instructions, and the drives gain it too.
  rustls still makes the handshake and derives the keys, through the interface that it has for kernel TLS. The tests' peer is plain rustls.
- **A call keeps its slot's replicas and quorum.** A reply that decides nothing ends at one test. A read had evaluated its quorum 14 times, and now does so 4 times.
- **A write finds its batch of floors at once,** unless the state has changed. It used to walk all of the disk's snapshots.
- **An idle ring costs one load at a kick.** QEMU gives a disk a ring for each processor. The benchmark has one ring, and does not show this.

## Time

These are from eight cores of an idle machine, on loop devices, with thin link-time optimisation: three rounds in turn, each the median of three runs of 0.5 s. "Try other batches, pieces, carriers and polling in the gateway, with a switch for each" (152ac148) has the switches.

| | Before | After, without carriers | After | Goal |
| --- | --- | --- | --- | --- |
| one disk: thousand reads a second | 72, 75, 80 | 79, 83, 78 | 90, 95, 80 | 250 |
| thousand writes | 47, 43, 44 | 45, 49, 47 | 52, 53, 48 | 150 |
| a lone 1 MiB read, µs | 1,423, 1,350, 1,349 | 1,341, 1,202, 1,250 | 1,185, 1,103, 1,253 | about 650 |
| 48 drives: CPU for a write, µs | 220, 190, 233 | | 213, 198, 192 | |
| for a read | 112, 103, 127 | | 126, 109, 116 | |
| for the skewed load | 252, 245, 286 | | 252, 242, 250 | |
| a lone write, µs | 359, 349, 398 | | 449, 350, 359 | |
| a lone read | 212, 217, 255 | | 262, 211, 226 | |
| quiet VMs: CPU, µs | 708, 630, 650 | | 630, 690, 638 | |

**With 48 drives and at a light load, no gain shows above the noise.** The gateway has a third of that CPU at most, and half of its part is the kernel's.

## One disk on many cores

[Carriers](gateway-threads.md) now also take a saturating queue of small requests. They have the sockets, the cipher and the encoding, and the disk's thread keeps the virtqueue and the core. So no rule changed.
That gains a seventh for reads, for a tenth more CPU, and a tenth for writes. **It needs a thread without workers,** which a host with many disks in a cluster of over 128 drives does not have.

| Thousand a second, in the same rounds | Reads | Writes | CPU for a read, µs |
| --- | --- | --- | --- |
| as it is | 90, 95, 80 | 52, 53, 48 | 40, 39, 42 |
| 32 requests from a ring in a turn, instead of 64 | 87, 97, 89 | 53, 57, 53 | 43, 41, 45 |
| 16 | 80, 93, 94 | 56, 59, 55 | 52, 46, 45 |
| 32, and polling for 150 µs after each turn | 89, 101, 98 | 55, 61, 56 | 46, 43, 44 |
| 32, and two carriers always | 91, 97, 81 | 58, 62, 57 | 46, 44, 50 |

On a crowded machine, with all of these changes, three runs gave 62,000 reads (57-76) against 69,000 (56-73) before, for a quarter more CPU, and 45,000 writes (35-45) against 36,000 (30-40).

Each switch buys about as much rate as it costs CPU, so none was kept. With a carrier, neither thread is busy for more than seven tenths of the time: the 128 requests go round in one or two convoys, through six wake-ups.
A worker for each slot was not built. It would meet the same convoys, and the same cores: 250,000 reads at 35 µs need nine, and 150,000 writes at 75 µs need eleven.

## The lone 1 MiB read

A trace of system calls showed where 1,750 µs went: 190 until the drives had the requests, 470 until they began to answer, 660 until the drive with two of the four pieces had sent both, 100 for the last piece's cipher,
250 for the checksum and the copy of the whole MiB, and 60 to wake the guest.

- **Each piece now goes to a virtqueue as it arrives,** which leaves a quarter or less of those 250 µs. Sockets still get whole answers.
- **Six pieces, two for each replica, were not kept** ("Cut a long read into as many pieces for each replica", affaec46). Without carriers they took 1,171 µs against 1,224, and with them 1,083, 992 and 1,143 against 1,185, 1,103 and 1,253.
  Three pieces took 1,280, and twelve 1,266. But once drives sent each large answer at once, pieces of 128 and 64 KiB gained nothing (0.98 and 1.03), and cost streams 7 to 17%.
- **A lone request keeps no carriers.** It had them only after a stream. They cost a tenth more CPU or more, and were slower on a busy machine (1,343 against 1,224 µs) but faster on the idle one.
- Polling saved 8% for a sixth more CPU, and was not kept.

## The wave

`paddock-bench wave --quick --scenarios kill --gateways 1 --rate N` ran three times in turn on an idle machine of 32 cores, just before and just after these changes.

| The longest stall, ms | Before | After |
| --- | --- | --- |
| 6,000 a second: the kill | 12.7, 8.2, 10.8 | 6.7, 9.8, 8.6 |
| the calm run | 21.8, 8.9, 10.4 | 7.6, 7.2, 8.0 |
| 20,000 a second: the kill | 24.5, 17.5, 24.0 | **23.3, 31.0, 38.5** |
| the calm run | 31.7, 23.7, 38.9 | 21.0, 23.7, 28.2 |

At the higher rate the kill was worse and the calm run better, by as much as calm runs differ. Three runs do not rule out a cost there.
On eight cores of a crowded machine, at 5,000 a second, the newer build ran first and had 17.6, 12.1 and 10.5 ms against 11.4, 10.5 and 9.8. In the other order the machine had grown busier, and it had 55, 147 and 157 against 62, 156 and 75.
At 20,000 both were overloaded there, and one run each stalled: the newer for 10.5 s, and the older for 6.2.

## What stands in the way

- **The core's 19,000 instructions are in about a hundred functions,** of which the largest has 800. We expected fewer evaluations and hash maps to halve them, and they gave a quarter.
  The rest is what the rules ask of each request: ranking, hedging, windows, floors, watermarks and fairness. Only a second path that skips those would halve it, and we did not want two copies of the rules.
- **Wake-ups.** Each costs its sender about 15 µs on these virtual machines, and a quiet VM's request has 3.5.
- **A wrong guess:** the timer that each wait arms for hedging. It has 0.3% of the time.

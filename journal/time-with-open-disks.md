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

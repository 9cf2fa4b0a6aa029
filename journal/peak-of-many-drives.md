# The peak of many drives

## The problem

A host with eight drives and cores should have five times the peak of one. The benchmark showed 1.4 to 2.0 through NBD, and we did not know whether the host was the limit.

## What limited it

These are single runs of 2 s on an idle 32-core virtual machine, through vhost-user-blk. Each cell has writes and then reads.
The rate of one drive was 53,000 to 88,000 writes, and 87,000 to 171,000 reads.

| Eight drives | Thousand a second | The host's busy cores | Its CPU for each, µs |
| --- | --- | --- | --- |
| three hosts, 1,024 requests in flight | 119; 252 | 3.7; 4.0 | 31; 16 |
| one of them stopped | 140; 256 | 4.4; 5.1 | 32; 20 |
| and 4,096 in flight | 202; 358 | 4.7; 5.2 | 23; 15 |
| and gateways kept off the hosts' cores | 176; 352 | 4.8; 5.4 | 27; 16 |
| and four threads for each of the two gateways, instead of eight | 234; 452 | 5.0; 5.9 | 21; 13 |
| eight threads, 8,192 in flight, small drives that were overwritten twice, and [a faster store](page-store-second-tuning.md) | 349; 498 | 6.4; 5.8 | 18; 12 |
| one drive, in that last run | 88; 136 | 1.0; 1.0 | 12; 7 |

- **The machine.** With three hosts, one drive's peak keeps 5.5 to 7 cores busy in all. Five times that would need all 32, and no run kept more than 27 busy.
- **The loop devices.** A store that is nearly empty keeps taking new pages. With eight such drives the kernel's workers took 11 to 51 µs for a write, and with four that had been overwritten 4 to 7.
- **Small batches.** Sixteen gateway threads have 128 links to a host with eight drives, and at first each link had eight requests in flight. One drive that is the limit has long queues on four links.
- **Not the host's threads.** All eight were equally busy, and no other thread took a tenth of a core. With four drives on 16 cores, three threads for each gateway and a deep queue, a write took the host 13.7 µs against 14.6 with one drive, and a read 7.6 against 7.1.
  So we found nothing shared to cure. Pinning each thread to a core of its own gained nothing there: 185,000 writes against 221,000.

The benchmark now prints the peak with three hosts, and with two. It takes the better of two depths for one drive as for eight, and the one drive is as large as the eight together.
With two hosts each serves every request, as it would in a cluster of three during a reboot.

The run with four threads showed 4.1 and 5.2 times, but only because its one drive was a third slower than in the other runs. We do not count it.

## The last runs

These had thin link-time optimisation. The first is the last run of the table above. The second one's cores waited 55 s in all for their host, and the third one's 6 s. **The goal is missed.**

| Threads of each gateway | Three hosts: times one drive's writes; reads | Two hosts | Their busy cores |
| --- | --- | --- | --- |
| 8 | 3.2; 2.8 | 3.9; 3.7 | 6.4; 5.8 |
| 6 | 3.0; 3.1 | 3.5; 3.2 | 6.0; 5.4 |
| 6 | 3.1; 2.9 | 4.8; 4.3 | 7.0; 6.0 |

With eight drives an operation still takes the host a third to three quarters more CPU than with one. We blame the smaller batches, but did not profile that.

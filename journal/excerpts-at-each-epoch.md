# Excerpts at each epoch

## The problem

Replicas refuse the old epoch, so a gateway's guests wait until it has an excerpt of the new one. At 1,000 nodes and 1,000 gateways of 200 open disks, each of eight voters feeds 125 gateways on its control thread. No run had had that size.

The example `excerpts` now builds it. An epoch of a wave took a voter 200 to 350 ms. It changes 15% of the slots, and so three quarters of the disks' parts, which were encoded and sent whole. A host with 100 disks of 64 TiB got 31 MB even when 776 slots had changed.

**The limit.** A wave changes about 240 of a gateway's 1,600 slots. Encoding 39,000 records once at 100 ns, and copying 125 patches of 12 kB, would take about 5 ms. The aim was 20.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Leave out the slots of unopened disks | It does nothing for open disks, and adds a round trip to each opening. |
| Parts of many slots, each slot once | A wave changes every part of eight slots or more, so all would still be sent. |
| Send the slots that have changed since the gateway's position | A slot can change and change back between two states that the feeder has seen. It also needs a download protocol of its own. |
| **Bundles that are named by their hash, and travel as patches** | Any node can still answer, and a wrong patch gives a wrong hash. But a changed bundle is copied and hashed whole, at both ends. |

Beside that:

- A drive's doubt is one record, and no longer a field of all its slots. A gateway could already learn it, by asking for any disk.
- Names and members are encoded again only where they have changed. A host's names go into bundles once they have over 1,024 parts, so that the list of ids fits a message.
- A node serves the gateways that it knows before new ones. A push for which no I/O waits leaves three quarters of a gateway's credit for the next epoch.
- A gateway with an excerpt of over 1 MiB waits 10 ns a byte for its source, before it has other nodes cut all of it.
- In a cluster of 64 processes or more, each gateway has its own order of the voters. Before, a dead voter's gateways all went to one other, and any change of the voters moved nearly all gateways.

The last three are tested, but were not timed. Only voters push, as before. A refused gateway also asks the refusing node, which spreads the first excerpts after a voter's death over the cluster.

## Figures

These are from the example, in the profile `trial`. The machine was shared, with a load of 60 to 115 on 32 cores, and the times are wall times on a core of our own. Each column is one run, and a range covers that run's epochs. The columns were not run in turn, so **only large differences count.**

| A voter's time for 125 gateways, in ms | Before | Bundles and names | Members kept, and changed slots encoded once | Changes in a set of bits |
| --- | --- | --- | --- | --- |
| a node dies, and no slot changes | 25 | 22 | 9 | 11 |
| a zone dies, and no slot changes | 29 | 29 | 15 | 17 |
| 775 slots change | 50 to 67 | 16 to 41 | 19 to 22 | 16 to 22 |
| 39,000 slots change | 199 to 345 | 46 to 93 | 52 to 82 | 43 to 74 |
| each host closes or opens two disks | 101 to 106 | 24 to 29 | 22 to 23 | 31 to 37 |
| 256 snapshots | 39 | 15 | 11 | 15 |
| all 125 are new | 717 to 730 | 688 to 903 | 682 to 768 | 680 to 683 |

With 39,000 changed slots a gateway got 56 to 71 kB, and took 3 to 5 ms. It now gets 18 to 33 kB, and takes 0.5 to 2 ms. It holds 1.7 MiB, as before.

| One host with 100 disks of 64 TiB | Bytes | The node, in ms | Paced for | The gateway |
| --- | --- | --- | --- | --- |
| 770 slots change, before | 31 MB | 396 to 569 | 1,409 to 2,178 | 641 to 1,282 |
| now | 73 to 96 kB | 16 to 18 | 0 | 17 to 20 |
| 39,000 slots change, before | 33 to 35 MB | 414 to 761 | 2,006 to 2,473 | 755 to 1,491 |
| now | 1.9 to 3.0 MB | 41 to 130 | 0 | 57 to 174 |

On real processes, three nodes and two gateways shared three cores. These are the longest waits of a guest beside those 100 disks, in one run each.

| In ms | A node stops | It starts |
| --- | --- | --- |
| before, with tokens | 2,799 | 5,134 |
| now, with tokens | 903 | 686 |
| now, with all 100 open | 536 | 862 |
| now, and no host has the disks | 371 | 804 |

A guest on the other gateway now waits about as long in each case.

With eight nodes and 48 gateways of 200 open disks, a voter feeds only six, and the gain was small. The busiest control thread took 230 ms for a `begin` before, and 133 now. Opening and closing all disks cost about the same as before.

## What went wrong

- We first gave every process its own order of the voters. One test of forks and three stories then failed. One of those fences a gateway, and looks for its report 58 ms later, which works only if the gateway's source is not among the dead. Small clusters gain nothing from the order, so they keep the old one.
  The order was not the cause in the test of forks, as far as we could repeat that. Of four variants, one failed a test: `a_founder_that_began_again_alone_stops_when_it_meets_the_cluster`, which has no gateway. It looks for the fork's report right after one other command, and the two race. With the old order the report is later in 41 of 100 seeds, and with that variant in 42. In all 200 runs the founder stopped, and the report came within three seconds.
  With the order that ships forced on every gateway, the other tests of forks pass too, and so do 224 stories about gateways, voters, fences and forced quorums.
- A new reader first began with a real debt. That outlasted its first excerpt, and changed the order of two pushes. [A story that passes only by its timing](bugs/two-stories-passed-by-their-timing.md) failed from be48126b to cf61a4a9. It passes again because the order is the old one, and its fault is as open as before.
- We expected the look-ups of changed slots to be most of what remained. Sharing them gained little.

## What stands in the way

- **A wave's epoch misses the 20 ms.** A voter still copies, hashes and compares all 9.6 MB of its gateways' bundles. In a profile, walking them, `memmove`, SHA-256, `memcmp` and the allocator each had a similar share. Bundles that are named by a sum of their parts' hashes would need no bytes at the feeder. Cutting a rehearsed epoch before its commit would take the work out of the stall. Neither was tried.
- **A first excerpt takes 5.5 ms,** mostly for look-ups in the state's trees. A dead voter's gateways cost each other voter about 100 ms, behind its own gateways' epochs. A host with those large disks needs 125 ms at its new source.
- **A gateway takes 1.5 to 4.5 µs for each changed slot** of a very large excerpt, since it keeps the nodes' indexes of stand-ins. By reading, an unproven rejoin still has a worker visit all slots of its open disks.
- **Three drives with 250,000 slots each stall all guests for 0.4 to 0.8 s,** whatever the excerpts have. Over half of the samples were in the drives' threads. [Their turns are now shorter](a-drive-s-longest-turns.md).
- A part of over 256 KiB is still encoded again whole.

# Attacks on the last changes before 0.4.0

Somebody who had written none of them read the changes after 72b8e10f, and attacked two of them on real processes. [One gap](bugs/wave-that-stands-in-is-not-checked.md) turned up, in the check before a wave.

## Can an outranked write stop a sound gateway?

[A drive's word](bugs/reverted-gateway-loses-writes.md) now ends a gateway with all its guests. That takes a higher version of the same generation, in a block whose lock a guest's write still holds. No sound gateway was found to make one.

| Suspect | Why it is safe, by reading |
| --- | --- |
| A write that is sent again, also in a later epoch | It has the same stamp and tag, and so is not lower. |
| A guest that changes its buffer between two copies | The gateway has copied the data before it draws the stamp. |
| A late reply, or a client that has given up | A write keeps its lock until a quorum has answered. A later answer reaches no operation, and one to an earlier call is ignored. |
| Partial writes, zeroes, discards and recoveries | Each draws its stamp under the exclusive lock. Blocks that it skips are not compared. |
| Repairs and flattenings | Their answers do not count. A base's stamps are older than its clone's generations. |
| Marks | A mark has the stamp and tag of the write that it stands for. |
| Several workers | A name stays with its worker, and a renamed disk gets a new generation. |
| A succession | Every new worker begins above the highest stamp of all the old ones. |
| A migration, a forced quorum, or a hostile gateway that had the disk before | The next writer has a later generation, and a drive refuses stamps of any later one than their sender's. |

Three runs on five nodes, five minutes in all, submitted 1.8 million overlapping writes, zeroes, discards and reads, of 1 byte to 64 KiB, to a few dozen blocks of each disk. Clients often vanished with requests in flight.
Meanwhile came 60 pauses of nodes or gateways, 7 crashes of nodes, 24 successions, 3,900 renames, 318 clones, 193 migrations and a rolling upgrade from 0.3.0. No process stopped as reverted, and each of 33,800 checked writes was read back.
The runs used NBD alone, on 9ccea7d0, and damaged no block.

In the first run two disks each had three connections that overwrote each other, and so were hung up on all the time. Once during that run, `paddock wait` gave up after a minute since a replica was behind. The cluster was healthy when the load had ended.

## Can the source's token lock a VM out?

Each case ran beside a standby with a token of its own, once with a listed program and once with one that is not listed. Both gave the same answers.

| The source's client | Its token's next connection |
| --- | --- |
| loses its connection, or its gateway stops or crashes, also for longer than the hold | is admitted. |
| closes the disk | is refused, as [intended](bugs/source-s-token-starts-a-guest-beside-a-standby.md). |
| closes the disk, and the standby closes it too or the migration is cancelled | is admitted. |
| closes the disk, and the standby only loses its connection | is refused, since that standby may be back. |

A log of format 3 records no token's latest client, so the rule cannot change its replay. For the same reason, it does not guard a token whose last connection was reported before the format rose. The platforms' drivers were not run.

## Only read

- **The numbered encoding's reader** checks every length against its slice, and allocates no more than the input's size. It passes on a claimed count of items as the old reader did, and serde and smallvec reserve at most 1 MiB for that.
- **The index of moves** changes only when it is built. Both ways of searching were in use before.
- **A group's end** deletes only what the standby has acknowledged, and a later point or claim makes it void. But a group whose disks were removed by mistake has ended too. `promote --force` then names it and leaves it out, until it is given with `--group`.
- **An answer without I/O** sets the migration's flag before it is published.

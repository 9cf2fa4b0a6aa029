**Superseded by [the page store](page-store.md).** Shadows belonged to the engine of extents, which is deleted.

# Shadows: a large overwrite is written once

*4 January 2027.*

## The problem

A large overwrite went to the journal and then to its place, on each of three nodes. Sequential 1 MiB writes were 1.26 times
Ceph's, where we wanted 1.5, and the kernel's two copies led the profile. To see what was to be had, we first let such writes go
straight to their place, which is not safe. That took a fifth less CPU.

| Option | Why not, or why |
| --- | --- |
| in place, with a note of intent | A power cut could tear all three copies of an acknowledged block (reasoned). |
| an address for each MiB of an object | 30 MB more on a full node, and it helps only aligned writes of that very size (reasoned). |
| two extents for each object, and a bit for each block | Twice the space on a block device. In a file, an allocation and a hole for every write (reasoned). |
| cutting requests into 128 or 256 KiB | Measured on 8 shared cores: no more writes a second, and a lone 1 MiB write took 3.5 to 3.7 ms against 3.4 to 3.8. Small writes beside it had a p99 of 3.1 to 3.3 ms against 3.7 to 4.0, too little to pay for more messages. |
| **a second extent, while the object is overwritten in order** | Any size from 64 KiB, at any block. No record grows, and reads stay as they are. |

## How it works

A large write at the start of a full object borrows an extent, its *shadow*. That write and those that follow on put their data
there, in the commit that has their stamps. The last one names the shadow as the object's extent, and the old extent is free
after the next checkpoint. No block that counts is ever written over, so a torn write harms nothing.

Until then the shadow only stands in for the journal. Its data is in memory too, and each root says how far it has come. So giving
up is easy: a *fold* hands the data to the next checkpoint, and the write has cost what it always did. That happens when anything
else writes to the object, when the writer pauses for a second, when a scrub begins, when a block device runs out of extents, and at every start.

At most 16 extents are lent, and at most a sixteenth of a small store. They are used again without a discard, because
[new space in a file costs nearly as much as a second write](notes.md#notes). Five seconds after the last shadow began, they are given back.

An older program would drop such a commit as torn. So shadows need format 4 of the cluster, and wait until both of the store's labels
say so on the device.

## Figures

`c496900` and `99d5d80` in turn, three times, on a 32-core AMD EPYC machine that ran nothing else. Its host was short of CPU
during the first pair, and more so for the old build: trust the other two.

    paddock bench compare --system paddock --runs 1 --duration 3s
    paddock bench compare --system paddock --runs 1 --duration 6s --disk-size 128M --dir /var/tmp
    paddock bench wave --nodes 6 --zones 3 --gateways 1 --disks 8 --rate 4000 --away 5s --scenarios kill --disk-size 64M --dir /var/tmp

| | Before | With shadows |
| --- | --- | --- |
| *In memory* | | |
| 1 MiB writes a second | 1,323; 1,559; 1,563 | 1,226; **1,945; 1,865** |
| CPU for each, ms | 10.8; 10.1; 10.1 | 9.6; **8.3; 8.3** |
| their p99, ms | 111; 63; 60 | 71; 45; 54 |
| thousand 4 KiB writes a second | 62; 171; 175 | 97; 173; 171 |
| skewed and mixed, thousand a second | 52; 146; 152 | 85; 145; 147 |
| *On a virtual disk* | | |
| 1 MiB writes a second | 197; 347; 367 | 554; **528; 541** |
| MiB that the device wrote for each | 6.0; 5.9; 5.9 | 3.3; 3.4; 3.2 |
| their p99, ms | 426; 253; 177 | 113; 112; 135 |
| 1 MiB reads a second, afterwards | 808; 1,822; 1,854 | 1,771; 1,749; 1,741 |
| skewed and mixed, thousand a second | 17; 34; 35 | 33; 38; 37 |
| p99.9 of a wave that kills a zone, ms | 30.3; 6.2; 5.6 | 6.1; 5.7; 5.4 |

So streams gain a fifth in memory and a half on a disk. Reads from the disk were 4 to 6% slower afterwards; we suppose that is because
objects no longer lie in order. Skewed traffic in memory may have lost 1 to 3%. The same commit also takes a block's checksum and its
parity in one pass, and we did not measure that apart.

## What it does not help

Large writes at random, objects that are not full, and a stream whose requests arrive out of order: these go through the journal as
before. Nor does one write end sooner, for its second copy was never in its way. By the profile, most of its time is the gateway's, which
encrypts and sends three copies in turn. So the tail of a reboot wave is what it was.

## Tests, and what we got wrong

The store's seeded crash and rot tests have streams from seed 2,000,000,000, and the simulator from 4,000,000,000. We broke the
new code in 17 ways, and all are caught. Two were not at first: one story stopped a pass before the spare extents ran out, and another
took a damaged block for a sound one. The simulator's story could not fail either, because its two pieces overtook each other and began no shadow.

**The first version kept its spare extents for ever, and began a checkpoint for every fold.** That is 64 MiB that a deleted disk
did not give back, and four more syncs for each random write that happened to cross into an object. A review found both.

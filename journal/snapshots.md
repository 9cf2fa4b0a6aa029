**Superseded in part by [coalescing](coalescing.md) and [revisions](revisions.md).** Each drive now frees a removed snapshot's space by itself, with no epoch.

# Snapshots, clones and migration

**Problem.** Snapshots must be instant, of a disk in use, and must give their space back when deleted, without any new
way to lose a write.

## Layers, read by highest stamp

A disk is a chain of layers in the same slots, so one holder has the whole chain and resolves it locally in one request.
Taking a snapshot drains the gateway, orders one event, and starts a new generation on a new top layer. Generations are
positions in the one order, so a stamp in a higher layer is always higher. That gives the property that everything else
rests on: **a read is the highest stamp in the chain, whichever layer holds it.** Copying a block to another layer of its
chain, with its stamp, changes no answer. And "changed since snapshot S" is "has a stamp of S's generation or later",
which stays true after any amount of copying.

A clone has slots of its own, so that 200 clones of one image do not write to the same 16 slots. Its gateway reads the
base in a second round, only where the clone is unwritten.

## Getting the space back

Deleting a snapshot leaves a hidden layer. Three ways to be rid of it were worked through, on paper:

- *Each replica folds it locally.* No network traffic, but holders are at different stages, so digests differ; and a
  block can move from one layer to the other behind a merge's cursor, and be missed. Voiding merges whenever a fold
  starts would keep a large slot from ever finishing its move in a cloud that deletes snapshots all day.
- *The gateway copies the hidden layer into its child.* These are ordinary quorum writes, so nothing new can go wrong. But
  the usual deletion is of the oldest of a rolling set, whose layer is the whole disk: 50 GB copied for each disk, each day.
- *The gateway copies the newer layer into the older (chosen).* The same safety, and it copies one day's writes. If the
  newer is the top layer, the two first swap places, during a drain like a snapshot's; by the property above nobody can tell.

Flattening is the same copy, from the base into the clone's bottom layer. It needs no lock for the same reason.

My first plan ended a fold with a plain notice. That is wrong: a read that has found a clone's block unwritten, and
then looks for the base just after flattening has ended, returns zeroes. So whatever removes a layer or changes a chain
makes an epoch, and reads under way start again from the top. The cost is an epoch for each deleted snapshot and one or
two for its fold. Taking a snapshot or a clone makes none.

A disk that no guest has open has no gateway to do this work. One of its holders *adopts* it with its own gateway. That
attachment gives way to any guest at once, at the price of a sweep.

At first a pending snapshot also let a node take the disk from a gateway that was reported gone, fencing it; I had judged
that worth it. An audit showed what it meant: a nightly snapshot and a five-second network fault gave a VM I/O errors.
Now the state remembers whom the caretaker *displaced*, until any guest attaches. That gateway takes the disk back and
starts its operations again, and its guest sees only a wait.

## Migration

QEMU opens the disk on the destination while the source still writes, and may read it there early. It gives no signal at
the switch-over, except that writes now come from the other side. So the destination reads under the source's generation
without writing anything, and its first write *claims* the disk: the source drains and detaches, the destination attaches.
That is three ordered events, and no sweep. Moving the disk at the first *read* was rejected, because QEMU reads the
first sector when it starts, which would fence the running guest.

**Limit.** Until it has the disk, the destination cannot write back or rewrite. Its reads are never older than an
acknowledged write, but if the source crashes in mid-write, two of them may disagree about that one write.

## What the simulator found

Seeds from 1,000,000,000 add a second load that takes snapshots, clones, rolls back, flattens and migrates under all the
usual faults, against a model of what each disk and snapshot may hold. It found no wrong byte, and two stalls: a migration
that nobody completed kept a disk's snapshot from ever being taken, and a claim outlived the destination that made it. A test
with real processes found a third: flattening a clone that had grown asked for slots that its base never had, for ever.

## Figures

All from one machine that was very busy with other work (load averages of 70 to 440 on 32 cores), with data in memory.
They need repeating on a quiet one.

**The handover.** In the test with QEMU's own migration, the destination's slowest write, which includes the handover,
took at most 17 and 6 ms with QEMU 7.2, and 40 and 27 ms with QEMU 10. The second of each pair had a zone stopped. The
goal was 200 ms.

**A chain of 32 snapshots**, as a share of a plain disk's speed on the same three nodes (`paddock bench snapshots`). Each
figure is the median over pairs of runs made back to back. The goal was 80%.

| Pairs | 4 KiB, one at a time | 4 KiB, 128 at a time | 1 MiB, in sequence |
| --- | --- | --- | --- |
| 3 of 3 s | 74% | 101% | 83% |
| 11 of 0.5 s, on the busiest machine | 103% | 66% | 74% |
| 11 of 0.5 s | 86% | 99% | 82% |
| 21 of 0.5 s | 106% | 82% | 77% |

Single pairs ranged from 17% to 313%, so the noise is larger than the effect. Small reads met the goal in six series of
eight. Large ones are on the line, and probably just under it. My guess, not profiled: here a megabyte is made of some
thirty pieces from a dozen layers or more, and each layer's table and each piece is read by itself.

**200 clones on 30 nodes.** For nine images, the busiest node served 1.85 to 2.40 times the mean number of reads. The
goal was 3. That count flatters a little: half of the requests go to the clones' own slots, which are spread evenly and
return no data. Taking those out by arithmetic leaves 2.7 to 3.8 times the mean for the image alone. The likely cause is
placement: an image has 16 slots, and their 48 copies fall unevenly on 30 nodes. A larger cluster makes this worse, as
the same 48 nodes at most serve a mean that shrinks.

## Both figures again

**The chain.** A read looked at every block of its range in every layer that won any of them: for a megabyte, some thousands of
entries to find 256. Now it looks in each layer only at the run that the layer wins. On 12 cores of a busy machine, the medians of
7 to 9 pairs, in three series:

| | 4 KiB, one at a time | 4 KiB, 128 at a time | 1 MiB, in sequence |
| --- | --- | --- | --- |
| after | 91%, 91%, 100% | 105%, 96%, 85% | 109%, 96%, 83% |
| before, one series | 96% | 116% | 94% |

All nine meet the goal. But single pairs still range from 58% to 213%, and the old code met it too that day, so the change is
justified by the work that it leaves out and not by these figures.

**The clones.** Nodes now count reads of snapshots apart, so the benchmark reports the image alone. A read needs two holders of
three, so a node with many of the image's slots can be left out. Times the mean, for the busiest of 30 nodes:

| Whom a read leaves out | In a model of 3,000 placements: median, and how many over 3 | Measured, on 12 cores |
| --- | --- | --- |
| each holder in turn | 2.5; 43% | 2.7 to 3.8, by the arithmetic above |
| the one that this gateway has lately asked most | | 3.13, 2.64, 2.68 |
| the one with most of the image's slots | 2.2; 2% | |
| **the same, weighted by turns** | 1.9; 0.3% | 2.75, 2.28, 2.77, 3.07, 2.83, 2.55 |

Counting reads did little, and lets one image's past mislead the next. The placement needs no memory, and every gateway sees the
same. The measured figures are well short of the model, and one image of six is just over the goal. Our guess is that with 30 nodes
on 12 cores some holder is always late, and avoiding a late holder rightly comes first. It needs repeating on separate machines.

## A plan that is kept to
That guess was right. A node with one of the image's slots should never have been left out, and served 0.7 to 0.8 of that slot's reads:
hardly more than the two thirds that chance gives. In a storm every holder has been late a moment ago, so lateness chose, not the plan.

Ignoring lateness would send a clone's reads to a limping node. Instead the holder that the plan leaves out is slower to be forgiven: it
stands in for a late one only if it has not been late itself for 64 times its own lateness, where 4 times is the rule. One that is
always prompt is not overloaded, and is rightly used. A holder that is stuck, down or catching up is still passed over first.

With the plan kept, its quality matters. Now each slot in turn leaves out the holder with the most left to serve, three times over. In the
model of 3,000 placements, the worst falls from 3.75 times the mean to 2.5. Reading from one holder alone would not have helped: it halves
the mean too. Before and after, in turn, on an idle 32-core machine, nine images each:

| | The busiest node, times the mean |
| --- | --- |
| before | 2.22, 2.29, 2.30, 2.39, 2.42, 2.70, 2.82, 2.94, 3.17 |
| after | 1.68, 1.83, 1.88, 1.88, 1.94, 1.99, 2.25, 2.27, 2.30 |

In those runs the chain of 32 read at 97 to 111% of a plain disk one block at a time, 88 to 99% at depth, and 88 to 90% in
megabytes (three medians of three pairs; the worst single pair was 77%).

## A source that restarts
The destination used to take the disk as soon as nobody else had it. An audit restarted the source's gateway while QEMU was still
copying memory, and the running guest lost its disk, ten times of ten. Moving the disk only on a write would leave a destination
reading for ever with nobody to make its reads stable. But a QEMU that waits for its guest asks for nothing. So when the source has gone
without letting go, the destination takes the disk at its next request, and not before. A gateway that stops no longer lets go of a
disk that is migrating, since that would look like the old QEMU's close. That costs a sweep.

## An operator's walk
Going through every command in odd orders, with a zone dead and the cluster full, found no wrong byte. It found that Ctrl-C left half an
imported disk that looked whole, and that a qcow2 file was imported as if it were raw. Two tests that failed only on a loaded machine
were both right. `apply` refused a disk that nobody had written, because before a sweep some blocks count as changed; it now compares
their bytes. And `take-over` returned once it was ordered, while nodes that had not heard yet still took the old host's writes. That
could not happen once another host had the disk, but the command now has every node catch up before it returns.

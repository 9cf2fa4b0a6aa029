# Object maps

## The problem

A block status or a discard read the versions of every 4 MiB object in its range, in the disk and in each base. At 4 TiB that is a million quorum reads, however little was written.
A read in a clone asked each base in turn, so one in the 32nd clone took 10 to 12 times as long as one in the first.

## Options for status and discards

| Option | Why not, or why |
| --- | --- |
| A stored bitmap of objects, as in Ceph's RBD | The first write to each object would wait for a second quorum write, and the bitmap would need repairs of its own. |
| List the slots anew in each request | It keeps no state, but later writes would have to be held back until the listing is in. A snapshot would be listed 16 times or more. |
| **List once, and remember** | Chosen. Transfers already had the request. The same maps serve clones. |

## Options for clones of clones

| Option | Why not, or why |
| --- | --- |
| Flatten beyond some depth | It takes space that nobody has asked for. |
| Ask all bases at once | One round trip, but 32 times the requests. |
| Give a clone its base's slots | One request would do, but all clones of an image would live on the same few drives. |
| **Remember which bases have which blocks** | Chosen. Lists alone are not enough: a guest's scattered writes soon reach every object. |

Only the chosen options were built.

## Wrong guesses

- **That a request whose objects are all absent needs no replica.** A gateway that has lost its disk, and not heard so, would report a hole where the next host has written, and acknowledge a discard there.
  Asking one slot is not enough either, since the other slots' replicas may be further in the log. So a disk's request asks each of its slots once. A snapshot's asks nobody.
- **That a sealed layer's id names its contents.** After a coalesce, the older id stands for the newer snapshot. So a map ends with its disk's revision.
- **That a guest can use a transfer's listing.** That waits until two replicas have caught up on the whole slot, where a read waits only for its object. So a guest's listing gives up, and the objects are read one by one.

Maps end with each epoch, although few epochs could change them. That keeps the argument short: a map is a slow read. It costs the first reads after each epoch.

## Figures

`paddock-bench backups`, three runs on an otherwise idle virtual machine with 32 cores. "Before" is one run of a development build on three busy cores, with a disk of only 256 GiB.

| | Before, at 256 GiB | Now, at 4 TiB |
| --- | --- | --- |
| A diff of one block; applying it | 4.7 s; 4.8 | 0.4 to 0.7; 1.0 to 1.4 |
| An export | 2.3 | 0.2 to 0.3 |
| A discard in requests of 2 GiB, one at a time: of an empty disk; of a clone | 1.5; 7.3 | 1.3 to 1.8; 1.3 to 1.8 |
| Flattening a clone, which listed its slots already | 0.2 | 0.3 to 0.4 |

| Reads in the 32nd clone, against the first | Before | Now |
| --- | --- | --- |
| The first 2,000, one at a time | 12 times | 1.5 to 1.6 |
| Later ones: one at a time; many at a time | 11; 10 | 1.03 to 1.09; 1.09 to 1.24 |

The discard misses its target of a second. It is 2,048 round trips of 0.65 ms, each of which asks every slot of its range. Only skipping that question would remove them, and that is the first wrong guess above.

## A boot storm

Each clone still reads its image from the nodes. A cache of bases' data was considered, and not built or measured.
It would halve a read's requests at best, since the clone's own slot must still be asked. A host's clones are spread over its workers, so the cache would have to be shared between threads.
And clones that hit would catch up with the one that misses, so it would also have to merge their misses across those threads.

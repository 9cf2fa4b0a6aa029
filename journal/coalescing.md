# Each drive coalesces by itself

## The problem

Removing a snapshot copied a layer through the network with quorum writes, and made two epochs for the whole cluster. With 2% of a disk changed, that sent 4.1 times
the change. Removing the newest snapshot also paused the guest, to swap two layers. In a full cluster the copy needed pruning, loans and waiting overwrites, and three known issues remained.
The page store has a `Merge` that moves only map entries, so none of that is needed, if replicas may differ in how far they have merged.

## Which id stays

| Option | For | Against |
| --- | --- | --- |
| The newer id stays | No snapshot's id ever changes its meaning, so gateways need no revision for a coalesce. | Each night every drive rewrites the map of all its data, since the oldest layer is nearly the whole disk. |
| Stable ids outside, the older id inside the store | The same, at the cost of the change. | Every store operation and every list of damage needs a translation for good, and not only until the merge. |
| **The older id stays** | The cost follows the change, and a merged drive translates nothing. | An id changes its meaning, so reads of snapshots need [revisions](revisions.md). |

The first two were only reasoned.

## When to forget an alias

Our first design had each drive report a *merged position* in its heartbeats, and the leader forget an alias once all of a disk's drives had passed it. Working it through gave a list of troubles:

- The report needs a barrier and a logged watermark, or a drive that goes back drops the blocks.
- It must cover old copies, drives that are away, and lost seats whose store may be put back.
- A drive that is `Out` cannot be waited for, and yet may have the last good copy of a block.
- One unreadable leaf keeps aliases alive, and each costs every read a look-up.

So we asked what it costs never to forget. A list of ids would grow by 73 million a year at 200,000 disks. Ids that name their disk would need no list, but take 16 bytes,
which makes the store's index a fifth larger. **We chose runs:** a disk takes its layers' ids from a batch of 1,024, so the aliases of 2.8 years of nights are one run. A roll-back splits a run.
There is no report, no event and no wait. A replica finds the aliases that it has with one search of its index for each run. Neither other option was built.

What is lost: no one place knows when all drives have freed a snapshot's space.

## Digests

A block's digest covers its layer's id, so an unmerged object has no digest that equals a merged one's. Merging before every comparison would make a levelling wait for hours of merges.
Instead the digest is the sum of the parts'. A mismatch costs one comparison of runs, which read through the aliases, and moves no data.

## What we did not foresee

- **The store lists an object only once its first write is durable.** A read that asks the store which aliases exist would overtake a write that was admitted just before the coalesce, which breaks the write-barrier rule.
  So the replica also looks at its outstanding operations.
- **A merge can fail,** on an unreadable leaf. A fill's replacement would then leave an orphan write under the alias, so the fill clears that part afterwards.
- **The old copy was a scrub.** One story relied on the coalesce to find rotten blocks, by reading them. A merge reads no data, so rot is found by the scrub, as everywhere else.
- **An old copy must stand still,** or a merge could move an unreadable block behind its offer's cursor. A drive merges only the slots that it is assigned.

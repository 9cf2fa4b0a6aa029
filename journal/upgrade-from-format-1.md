# The upgrade from format 1

## The problem

The store, the replicated state and the meaning of a weight have all changed since commit d397aac3. Today's program refused that commit's data, so no cluster with data could move on.
The first version is the commit "Add the upgrade from the formats of d397aac3". Options that have no figures were only reasoned.

## One state for all nodes

An old event log is a snapshot and the entries after it, and each node's log ends elsewhere. The two programs make different things of one entry, so no old entry may reach the new program.

| Option | Verdict |
| --- | --- |
| Each node converts its own log. | A node with uncommitted entries that misses the first election has forked. A cluster that stops node by node can leave such entries. |
| Each node logs its converted state as one uncommitted entry, and Raft chooses. | It needs an event, and an entry of any size, that only the upgrade uses. |
| The upgrades talk over the network. | It spares the operator a copy, and needs a protocol and a server. |
| Each node writes a summary, and all derive one state from all summaries. | Chosen. It also holds the switch back until every store is prepared, and carries the capacities, which the old state lacks. |

Only the old `apply` knows what the entries after a snapshot mean. So `runtime/upgrade/src/old/membership` is that commit's code, without its messages, digests, encoders and compact tables. Rewriting its rules shorter would risk another meaning.
The reader of the old store was rewritten, from 2,716 lines to 1,146: it keeps the log's changes beside the tables, and needs no cache, shadows or checkpoints. The old checksums confirm every block that it finds.
In all, 8,950 of 11,700 old lines are left. They share the unchanged types of `core/types`, and the tests on old data show if one of those changes.

### Doing without a node

A cluster of three cannot remove a dead node, so "repair it with the old program" is no way out. The newest log among a majority of the voters has every committed entry, so `--without` needs only that majority.

- Two nodes must never derive different plans. So each summary names the nodes that it does without, all must agree, and a node never takes that back. A plan's term rises with their number, which tells it from the plan of a node that was left out and has switched alone.
- Two of three restarted voters cannot prove their logs to each other, and `force-quorum` would leave every drive unverified. So with `--without`, the switch leaves a voter's note, as `init` does.
  It does not do so always, because an operator who restores an old drive later and upgrades that again would then vouch for it unawares.

### Converting in place of refusing

The first version refused every move, rebuild and background job. A flattening in a full cluster never ends, so it blocked the upgrade for good.

| The old state had | It becomes | Why that is right |
| --- | --- | --- |
| a move | nothing | A move can be called off at any time. |
| an untrusted, excluded or left-out copy | a lost seat | The drive returns by a fill, which voids its orphan writes. |
| a pending snapshot, a flattening, a reconciliation or a coalesce | the same job, planned anew | An old job has only copied blocks with their stamps. |
| a reopened layer | the two layers with swapped ids | Every read goes through both, and an alias must be newer than its layer. |

It still refuses a slot that would stall afterwards, since the old program may get on where the new one cannot.

## Clients

The old state knows a process by its id and 16 bits of its boot, and a name by 32 bits. The first version dropped these, so a VM whose disk was changed around the upgrade could come back.

| Option | Verdict |
| --- | --- |
| Bar each host that has a displaced client. | `readmit` then lets the old VM in, and no running VM is protected. |
| Every hypervisor contributes a summary of its processes. | It needs no change in the product. But a dead hypervisor blocks the upgrade, and a name cannot be recovered from its hash. |
| Today's keys begin with the old hashes, and the state accepts a *shortened* key for the whole one until its client reconnects. | Chosen. It costs about 30 lines outside the upgrade, and all rules for keys apply as they are. |

## The store

`page_store::Import` builds a store with the engine's own edits, leaves and checkpoint. It writes only to pages that the old program does not read: free extents, an extent's pages for unwritten blocks, and the unused part of the old log.
The new roots lie on the old checkpoint records, so the new head waits in a file in the data folder. The first superblock is the point of no return, and the event log is replaced last.

The old file gave each object 4 MiB of addresses, and today's engine allocates all of its file.

| Option | Free space that it needs | Verdict |
| --- | --- | --- |
| Fill the holes, or copy the data to a new file, whichever takes less. | up to the size of the data | The first version. Neither fits a file system that is 80% full of scattered writes. |
| Copy to a new file, and punch holes in the old one meanwhile. | one batch | It copies all the data, and needs a durable cursor and a rename. |
| Copy the file's end into its holes, and cut the end off, in batches. | one batch | Chosen. Dense data stays in place, and the file's length is the cursor. |

These are the seconds for one node's whole upgrade, in memory on 8 cores, in one run each. The first version was a development build with one thread, and today's a release build with 16, so the gain of the threads alone was not measured.

| The old store | First version | Today: check, read, pack | The file afterwards, then and now |
| --- | --- | --- | --- |
| 3 GiB, dense | 3.1 | 0.1 + 0.7 + 0.4 | 3.2 and 3.1 GiB |
| 2 GiB, scattered over 4 GiB | 4.2 | 0.2 + 0.8 + 1.5 | 4.2 and 2.1 GiB |
| 1 GiB, scattered over 48 GiB | 5.8 | 0.5 + 1.8 + 1.7 | 1.1 and 1.1 GiB |

Dense data is read and hashed at 4.5 GB/s, which is about what one drive delivers. Thin data takes 0.14 ms an object, probably in the one thread that builds the map.
On an ext4 on a loop device, 84% full with 1 GiB of scattered blocks, the upgrade took 5.1 s. Allocating each batch's holes before writing them should let a real drive take those writes side by side. It took 5.7 s there, and was dropped.

## Weights

Dividing by the capacity is not enough, since a small cluster corrects its zones' weights. The inverse of that correction is each zone's old chance of getting a copy.
Weights are whole numbers, and large ones would starve a node that joins with the default of 100. So the upgrade tries both kinds of share at rising scales, and takes the first at which no slot in use changes its target.
A flag in the state for the old ranking would be exact, but would keep that ranking in the product for ever.

| Nodes, zones | Old weights at sizes in TB | Mean weight that keeps 5,000 slots in place |
| --- | --- | --- |
| 9, 3 | 100 at 4 and 15 | 101 |
| 5, 4 | 100 at 8 | 108 |
| 7, 7 | 100 at 4, 250 at 8, 30 at 15 | 249 |
| 60, 10 | 100 at 4 and 8, 170 at 15 | 293 |

## Runs with the old program

- The first version upgraded two loop devices and a file under `paddock verify --reconnect`, although it was killed four times, and eleven nodes in four zones without a move.
- Forty random histories had snapshots, removals, clones, flattenings, roll-backs, moves, and killed or wiped nodes. Each was stopped or killed at a random moment, and so was its upgrade. Every disk and snapshot matched a model, also with one node killed afterwards.
- A busy and an idle `qemu-io`, and a QEMU on vhost-user-blk, kept their disks. One that had lost its disk before the upgrade, one that lost it afterwards, and the reader of a replaced snapshot got errors.
- Three hosts under systemd went from the old package to the new, one of them by `--without` and `node replace-drive`. Their guest only waited.
- The old program ran and scrubbed without a finding after every node was prepared. The next upgrade passed over the stale summaries.
- About 90 commands and API calls of the old manual gave the same exit codes and fields in both programs. One series of metrics is gone, and the changelog names it.
- For release 0.2.0, 170 commands and API calls ran against both programs, and all their options, API fields, metrics and configuration keys were compared. The changelog lacked only the spelling of two histogram bounds.
- Three nodes, one of them on a device, and a gateway went from the package of 0.1.0 to that of 0.2.0 under systemd. The installation restarted nothing, and their guest waited 15 s and read right.

## What failed

- The first version spared the old extents, and took the old log for the place of the new ring. The ring is smaller, so preparing in place could overwrite the old log. Only reading the code found that: the tests' stores were too small to show it.
- One `fallocate` of the whole packed file failed on an XFS that was 88% full, after the point of no return. XFS wants free space for all that a call covers, so it now goes in steps.
- Old snapshots were first dated 1970. A script that removes snapshots by age would have removed them all.
- The archives' certificates were valid for five years. `make.sh` now signs them again with other dates. The authority's cannot change, since its hash is the cluster's id, but the cluster ran under clocks of 2020 and 2070.
- Three early tests were wrong: one compared a backup with a raw image, one sized its device without the old log, and one forgot that the count of a catch-up includes digests.

## What is left

[A second reading](upgrade-second-attempts.md) has since changed how nodes agree on a plan, and tried some of these by hand.

- No test has old data after a forced quorum, an accepted loss or an unfinished import, a block that parity rebuilt, or a page that an old start could not read.
- Nothing was timed on a real drive. The list of a file's moves takes 24 bytes of memory for each scattered block.
- Each summary has a whole log, which is heavy among a thousand nodes. Only the voters' logs are needed.

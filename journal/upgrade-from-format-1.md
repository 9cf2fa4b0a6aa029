# The upgrade from format 1

## The problem

The store, the replicated state and the meaning of a weight have all changed since commit d397aac3. Today's program refused that commit's data, so no cluster with data could move on.
Only the chosen designs were built. The alternatives are reasoned.

## One state for all nodes

An old event log is a snapshot and the entries after it, and each node's log ends elsewhere. The two programs make different things of one entry, so no old entry may reach the new program.

| Option | Verdict |
| --- | --- |
| Each node converts its own log. | A node with uncommitted entries that misses the first election has forked. A cluster that stops node by node can leave such entries. |
| Each node logs its converted state as one uncommitted entry, and Raft chooses. | It needs an event, and an entry of any size, that only the upgrade uses. |
| The upgrades talk over the network. | It spares the operator a copy, and needs a protocol and a server. |
| Each node writes a summary, and all derive one state from all summaries. | Chosen. It also holds the switch back until every store is prepared, and carries the capacities, which the old state lacks. |

Only the old `apply` knows what the entries after a snapshot mean, and only the old recovery knows what a killed store holds.
So `runtime/upgrade/src/old` is that commit's code, without all that the compiler found unreachable. It still has 11,700 lines. Rewriting it shorter would risk another meaning.
It shares the unchanged types of `core/types`, and the tests on old data show if one of those changes.

## The store

`page_store::Import` builds a store with the engine's own edits, leaves and checkpoint. It writes only to extents that the old store has free both before and after the replay of its log.
The new roots lie on the old checkpoint records, so the new head waits in a file in the data folder. The first superblock is the point of no return, and the event log is replaced last.

A file is packed into a new one if that takes less space than filling its holes. The old file gave each object 4 MiB of addresses, and today's engine allocates all of its file.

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

## Runs by hand

These used the old release and a development build, on a busy machine, in memory.

- Two loop devices of 1 GiB, on which the old program had used 456 of its 560 MiB, and one file, under `paddock verify --reconnect`. The upgrade was killed four times, and then took 3.2 s for 1.3 GiB. The load saw no error, and the snapshot's checksum was right.
  After a `dev power-off` of everything, the load saw no error either.
- Eleven nodes in four zones, with a changed weight, a rolled-back disk, a barred host and a reconnecting `qemu-io`. No move was opened. The old program ran again after one node had been prepared.

## What failed

- Old snapshots were first dated 1970. A script that removes snapshots by age would have removed them all.
- Two checksums differed because `disk export` gives a pipe a backup, and not a raw image. The test was wrong.
- The test's device of 80% had left the old log out of its size, and was in fact full. The estimate of space said so. It then had 8 MiB free, and any store needs 9. It now has 12, and is 73% full.
- A bound of 8 KiB on the catch-up after the upgrade forgot that the counter includes digests. The node got 9,119 bytes for the 8,192 that it had missed.

## What is left

1. **Clients' claims are dropped.** The old state knows a process by a short hash and its id, which gives no key. If another client changes a disk before its idle VM reconnects, that VM is let back in.
   A lapsed or awaited key that stands for the host's first client would close that. It needs an expected failure and an entry in docs/known-issues.md until then.
2. A node that is dead and not `Out` blocks the upgrade, and so does a page that cannot be read. Neither has an override. A job that can never end in the old program blocks it too.
3. Power is cut at every write only for a store that is converted in place, on a simulated device. The steps on files (progress, packing, the rename, the log) have had one injected failure, and kills.
4. No test has old data after a forced quorum, an accepted loss or an unfinished import, a block that parity rebuilt, the refusal for space, or the package's user. Loop devices and bars were tried only by hand.
5. A store is read and hashed by one thread, an object at a time, and the second run reads a packed file again. Neither was measured on a drive. `dev upgrade` takes its nodes in turn.
   Each summary has a whole log, which is heavy among a thousand nodes: only the voters' logs are needed.
6. The archive's credentials are valid from January 2027 to January 2032, and its addresses are fixed. `make.sh` writes it anew.
7. Somebody else must review the conversion of each field in `state.rs`, and the upgrade needs its place in the promises.

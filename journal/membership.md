# Membership: a steward that plans, and an `apply` that only checks

*4 January 2027. Figures are from `cargo run --release -p paddock-membership --example larchfield`
(600 nodes, 40,000 disks of 50 GiB), on one core of a shared 32-core machine.*

## Who does the thinking

Every node must hold the same state after the same events. The obvious way is for `apply` to derive
everything: a node joins, so recompute all targets and open the moves. But placing every slot takes 0.3 s.
Every node would pay that for each of 60 joins, while I/O waits for the new epoch. And good moves depend on
things that are not in the log at all: the time, free space, whether more joins are coming.

So the work is split. The **steward** runs on whichever seat leads, sees the clock and the heartbeats, and
proposes steps. **`apply`** runs everywhere and checks each step against R11 in constant time, with the
same predicates that the steward plans by (`safety.rs`). A stale or wrong plan is refused step by step, so
the steward needs no care for safety, and its policy can change between versions without a change of format.

| | |
| --- | --- |
| 600 joins, applied one by one | 9 ms in all |
| 40,000 disks created, one an entry | 1.5 s in all |
| a return with an empty store | 3 ms |
| checking a maintenance wave | 36 ms |
| 60 nodes join, and fill at once | 65,053 moves, 21 epochs, 7.1 s of virtual time, 2 s of it waiting for more joins |
| longest call of the steward, longest `apply` in that rebalance | 10 ms, 25 ms |
| `status`: calm; with a crash during a wave | 0.32 s; 0.37 s, naming 351 stalled disks (0.9%) |

The 25 ms is an entry of 4,096 moves. That bound trades the number of epochs against their length.

## Only slots in use have a row

Holders cannot be a pure function of the members, because data takes time to move, and tenures must be
remembered. A row for each of 2^18 slots would be simple, but then a join to a cluster with one disk would
move tens of thousands of empty slots, each with a durable tenure and a notice,
and every test and simulated cluster would carry 10 MiB. With rows only for slots that a disk uses, a small
cluster does small work. A slot that comes into use is empty, so it starts at its target.

## 87 MiB for 26 MiB of state

A node may use 64 MiB in all. Our first table kept rows in 1,024 sorted vectors, copied on write so that
older views stay valid. By our arithmetic the whole state was about 25 MiB. The process grew by **87 MiB**.

Each new disk copied 16 pages and made each one row longer, so a freed page was always a little too small
for the next copy. Pages of one fixed size (32 rows, absent while empty) let the allocator reuse every one:
**26 MiB**, and no slower. A freshly decoded state is 24 MiB, and its snapshot 4.6 MiB, encoded or decoded
in 65 ms. The price is that a few thousand disks already touch every page, which is 10 MiB.

## Grace across elections

If each new leader timed absences from zero, a cluster with frequent elections would never recover a dead
node. Wall-clock times in the log would let one bad clock expire everybody, and would count the time with
no quorum. So the steward logs *how much grace is used*, every ten seconds at most and for all absent nodes
in one event, and `apply` puts a node out when the reading reaches its grace. A successor starts from the
last reading. An election can add ten seconds to a grace period, and never takes any away. A gap of over
two seconds between readings counts as two, since the leader was frozen. Reservations are timed alike.

## Where we are stricter than the rules

- **Every return calls off the moves into that node.** R11 voids a newcomer's notices only at an untrusted
  return. But a restart nearly always follows a departure, which calls them off anyway, and this way
  distrust concerns old holders only. Calling off is always safe. It costs the copying in flight.
- **A wave stays in one zone**, even if today's slots would allow more, because a disk created during the
  wave could be placed on any two zones. A reserved node is given no slot, for the same reason.
- **Loss can be accepted only for nodes that are `Out`.** An `Away` node may still bring the data back, so
  the operator must remove it first. A further loss afterwards needs a new acceptance.

## How it is tested

Besides the stories, `tests/invariants.rs` orders random events late, twice and in batches, with moves that
no steward would propose. After each entry it checks the rules, and that a follower restored from snapshots
agrees; at the end the cluster must heal. 10,000 seeds of 400 entries passed, with 290,000 epochs that
handed slots over and 34,000 that accepted a loss. Since they passed at once, we broke `apply` in seven ways
to see whether the tests could fail: handover before the fill, notices of another move or an earlier
return, moves that survive a return, one source, two copies in a zone, an unchecked mark. The random
histories caught six, and a story caught the seventh (one source).

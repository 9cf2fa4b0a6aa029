# Pools: fast and slow nodes in one cluster

## The problem

A disk is spread over all nodes. So one slow host slowed every disk, and an operator with two kinds of drives needed two clusters.

## The rule

[The design](../docs/design.md#the-pool-rule) states it. The state's invariants check it, and so the simulator does after every entry.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How does a slot know its pool? | A pool's number in every key and message. Or a range of slots for each pool. | A range. The store, the wire and the gateway see a slot's number as before, and the default pool keeps its 2^18, so nothing moves. A disk's record holds its range, and finds its slots without a table. |
| How many slots has a pool? | 2^18 each. Or as many as its drives need. | From 2^14. Control work grows with the slots in use, and a pool of ten hosts would have doubled it. The price is a size that is fixed at creation. |
| Is a pool made of nodes or of drives? | | Nodes. Placement, zones and waves all choose nodes. A host with two kinds of drives needs two nodes. |
| What creates a pool? | The first node that names it. Or a command. | A command. A mistyped `join` would have made a pool that nobody uses. A `join` that names none is refused too, since a slow node would at once take its share of the default pool. |
| Who votes and grants leases? | Nodes of all pools. Grantors for each pool. Or the nodes of one pool. | One pool. With two equal pools, shared grantors would stop all guests when either fails. With grantors for each pool, a gateway needs several leases, and every epoch and take-over needs the majority of each, which a dead pool cannot give. So one pool's loss still stops all. |
| May a node with copies change its pool? | Yes, and they move afterwards. Or only when drained. | Only when drained, so that the rule has no exception. |
| How does a disk change its pool? | By a move of its own. Or by a clone or QEMU. | By those, which exist. Each layer has its pool, so a clone reads across pools until it is flattened. |
| Does a gateway divide its memory among pools? | | No. Each disk has a reserve already, and a fixed share would limit a gateway that uses only one pool. |

## Measurements

**Control work** was counted with `cargo run --release -p paddock-membership --example wave 1000 12 50 200000 NTH`: 12,000 drives and 200,000 disks in all, and a wave of 50 hosts. The machine was too busy for times.

| Hosts and disks in the second pool | Slots in use | Stand-ins of a wave | kB logged to begin it |
| --- | --- | --- | --- |
| none | 261,574 | 39,231 | 430 |
| 5% | 277,618 (+6%) | 41,662 | 439 |
| 10% | 293,608 (+12%) | 44,107 | 448 |
| 50% | 380,465 (+45%) | 57,180 | 502 |

The goal was a tenth at most, and only a pool of the smallest size meets it. The default pool keeps its 2^18 slots however few drives it has, since fewer would move its data.

**Stalls** were taken once, on one busy machine with the stores in memory. The default pool had six nodes, and the other three. One gateway served eight watched disks at 2,000 operations a second, and the other pool's disks at 200 MiB a second. Each failure lasted 11 s, and no request failed.

| The other pool is | Longest stall of a watched disk |
| --- | --- |
| calm | 44 ms |
| rolled | 24 ms |
| killed | 71 ms |
| frozen | 105 ms |
| killed, and is the voting one | 7.1 s: from the end of the leases until it returns |

# One wiring for the daemon and the simulator

## The problem

The daemon claimed to decide nothing, but it connected the cores by hand, and the simulator connected them a second time.
Several safety rules existed only in the daemon's copy, where no seed, story or mutant could reach them:

| Rule | What it prevents |
| --- | --- |
| A first node saves the voters' addresses outside its data folder. | Restored to its first day, it starts a second cluster. |
| The store's watermark is published before a reply leaves, and a goodbye carries it. | A drive that lost an acknowledged write passes for intact. |
| The replica gets the latest lease and view before its inputs. | It hears of a rejoin in an epoch that it has not installed. |
| Only a refused dial proves that a node has stopped. | A voter attests to the log of a peer that hung up and went on voting. |
| A node whose drive has stalled for a lease sends no heartbeat. | A hung node stays `Up`. |
| A disk stays with one gateway worker. | Two writes get the same stamp. |

## The options

1. **One `Process` machine that owns all the cores.** It would be the simplest to reason about, but one value needs one
   thread or one lock. Heartbeats would wait behind I/O, which the lease rule forbids, and the data path would gain a hand-off.
2. **A table of routes only**, with the rules left where they were. That removes the second wiring, and tests none of the rules.
3. **One task for each thread**, which wraps that thread's machine, takes typed inputs, and yields effects that name their
   destination.

We chose the third. The daemon keeps its threads, mailboxes and locks. `Unsent` makes one ordering rule a matter of types:
the only way to take replies out of it also publishes the watermark.

The control task is generic over its machine, so that a gateway needs no Raft. Choosing the machine by a cargo feature would
have been shorter, but cargo unifies features across a workspace, and the gateway's variant would then never have been built
with the tests. The two threads that any process needs are in `runtime/control`, below the daemon, for the same reason.

## What we saw

- Seeds 0 to 199 gave the same totals before and after the simulator moved onto the tasks.
- Each rule in the table has a story and a mutant. Three mutants survived the first stories, which now also hold back
  the heartbeats before a goodbye, pause the data thread at its reply, and restore the voter that hung up.
- With a disk on two workers, the replicas acknowledged a write and kept the older data, because the stamp had been used before.

## What is not covered

- Seeded runs use one worker, give every node contacts, and never hang up without stopping. Only the stories do those.
- The simulator reports a hung drive as stalled at once, so it does not test the threshold of one lease.
- The rules for join tokens are in `core/process` too, but the simulator has no credentials. The tests with real processes cover them.

# Attacks on the last tuning

An independent review read the changes to the cores, the data path and the backup commands from a744c78a up to "Test the levellings of a cold start, and of many departures".
It then tried its suspicions, mostly on real processes. **It found no lost data, wrong answer or crash,** and changed no code. The verdicts are model-labelled, and the scripts are not in the project.

| Suspicion | What was tried | Result |
| --- | --- | --- |
| A write to parts of two blocks harms their other bytes. | A model of every byte, with up to 64 requests that share blocks. They met objects' borders, a disk that ends within a block, halves of zeroes, snapshots and grown clones. Nodes were killed, paused and powered off, and drives hung or failed. | 434,000 requests were right, 86,000 of them with that shape. |
| It does so in a full cluster. | 600 such writes, before and after a snapshot, and then a blackout. | Each block was old or new. Overwrites before the snapshot all succeeded. |
| The arena lends pages twice, or shows old bytes. | Two of the first row's three runs used loop devices, beside `verify --overlap --depth 200` on two disks. Most rings had registered their arenas. | 4.1 million requests were right, and scrubs found nothing. |
| Arenas use up the locked memory that rings need. | Root without `CAP_IPC_LOCK`, under limits of 2.6 and 8 MiB, with up to 18 drives, hangs and restarts. | Every drive had a ring, and every answer was right. Such a root does register arenas until it meets the limit. |
| A write from the arena is not durable. | Eight recorded runs on drives with volatile caches, with 210 cuts of power. | Nothing was lost. One run ended early, as told below. |
| Blocks that are hashed side by side get other tags. | The old program wrote, and the new one read and scrubbed. Then the reverse. | No damage. |
| Early flushes lose a delta. They begin only after 128 lone ones, which small tests may never see. | The engine's 87 tests, with that condition removed. | All passed. |
| A fill whose priority changes is lost. | In the first row's runs, a second node was paused or killed just as one returned. | No request waited over 2.5 s. |
| The faster tables give another state. | Twelve nodes, seven of them in the end without that tuning, and 6,066 slots. They had three waves with stand-ins, kills, wipes, joins and a change of weight. | All had the same digests for 75 epochs. |
| A damaged diff changes or grows its disk. | Twenty diffs through pipes: cut, flipped or doubled. Also a missing `TMPDIR`, slow readers, and a diff that was applied twice. | Each bad one was refused, and left size and bytes alone. The good ones gave equal images. |

## A standby that was refused

One recorded run failed because a migration's destination was refused as revoked until the check gave up. Its gateway had restarted twice, and then logged a hang-up for that disk.

The same refusal comes at will, at a744c78a too. A standby loses a connection, reconnects, and later closes a connection itself. Its key then lapses, and is revoked because the source can write.
Neither step alone does that, and a new process is admitted. One of the check's faults closes connections, but is not logged, so this cause is likely and not proved. It follows [the rules for keys](../docs/ownership.md#when-a-client-goes).

## Not tried

- Another processor or kernel, a user other than root, and NVMe/TCP.
- Early flushes on real processes, which take a very large drive.
- A cold start of 128 drives or more, the pace of its dials, and the proposer's timer. Those were only read.

A wrong guess: a hang-up in the first run looked like a bug. The script had overwritten its own data over two connections, which [the gateway refuses](../docs/nbd.md#restarts-and-lost-connections).

**Superseded by [a thread for each drive](a-thread-for-each-drive.md).** Threads no longer share a store.

# More than one data thread

A node's data path was one thread, so a node with eight cores served no more than a node with one. It had to grow without
a hand-off at depth 1, and without idle threads on 600 nodes.

| Option | Why not, or why (reasoned) |
| --- | --- |
| a replica and a store for each core | Scales best. But a node has one mark, one return epoch and one journal (R10), and each would become several. |
| a pipeline: network threads feed a store thread | Two more wake-ups for every request, also for a lone one. |
| **threads own links, and take turns at the one replica** | A request stays on the thread that read it. Sockets, TLS and tmpfs copies run outside the lock. |

A second thread starts only when the first is saturated, and takes half of its links. They go back when the load falls. A
link moves through the same queue as its replies, so they keep their order, which the gateway's pings rely on.

On a quiet 32-core machine, 6 nodes, 8 disks of 256 MiB, three runs of 1.5 s. Both columns are one build (with mimalloc):

| | one thread: a second | CPU each, µs | up to four: a second | CPU each, µs |
| --- | --- | --- | --- | --- |
| 4 KiB writes | 113-116 thousand | 95-98 | 127-135 thousand | 106-110 |
| 4 KiB reads | 300-332 thousand | 41-44 | 293-344 thousand | 50-52 |
| skewed and mixed | 99-113 thousand | 107-118 | 103-118 thousand | 144-145 |
| 1 MiB writes | 893-1,045 | 9,711-10,817 | 1,150-1,317 | 11,823-13,198 |
| 1 MiB reads | 2,944-3,563 | 2,935-3,235 | 3,691-4,413 | 3,403-3,602 |

So the peak grows by 15 to 30% where the nodes are the limit, and each operation then costs 10 to 25% more. That is far
from linear. One gateway and fio shared the machine, so this does not show how far one node can go: see
[below](#how-far-it-scales). On tmpfs, writers also spin on the file's lock in the kernel, which was a
tenth of the profile of 1 MiB writes.

**A wrong guess: that a busy thread is a bottleneck.** The row of 4 KiB reads gained nothing and cost a fifth more. A
thread with small batches looks busy and has room, because its batches would grow. Now a thread asks for help only if
its turns also average 200 µs. We have not measured that rule apart from other changes.

Links rarely move in a test, so we once ran the fault and life-cycle tests on a build whose threads passed links to a
random other thread every 100 ms. All 30 passed.

## How far it scales

Later we [confined three nodes to 1, 2 and 4 cores each](runs-for-speed.md#more-cores-for-a-node). Large reads grew by 63% and
large writes by 33%. Small operations did not grow at all, and cost a quarter to a third more. We believe that the threads
queue for the one replica and for the file's lock, and that each has half the batch.

So we thought of using further threads only for large transfers. But with six nodes they do help small writes. Three runs of
1.2 s, in thousands a second, and then the nodes' CPU for each:

| | one thread | up to four |
| --- | --- | --- |
| 4 KiB writes | 125, 121, 134; 44-48 µs | 151, 158, 155; 53-55 µs |
| skewed and mixed | 111, 123, 124; 48-53 µs | 132, 136, 133; 63-66 µs |

Nor does the length of a turn tell the cases apart: when a thread asked for help, its turns averaged 0.6 to 5.4 ms under small
writes and 0.9 to 4.6 ms under large ones. The rule stays, since a saturated node that has idle cores should use them. To grow
in proportion, a node would need a store for each core.

**Superseded in part by [the page store](page-store.md).** The overflow area is gone.

# Remaining limits

**Problem.** After the work on [hostile gateways](hostile-gateways.md) and [space](counting-space.md), the documents still listed several ways in which one
host or a full file system could hold up the cluster. We went through them, to fix each or to say why it stays.

## A claim that a replica missed writes

A gateway that kept saying so held up `wait` and `roll` until it was revoked.

| Option | Verdict |
| --- | --- |
| Believe a gateway only about its own disks. | A hypervisor that is broken into has disks. It need not even lie: it can drop its own packets to one node. |
| Ignore the claim after a fixed time. | `wait` could end while an earlier write has two copies. |
| **Ignore it once anti-entropy has confirmed all earlier writes (chosen).** | Each node reports since when it has merged every slot from both other holders. That needs no gateway's word. |

The confirmation says nothing about later writes. A gateway that is really cut off from one zone stalls when `roll` stops another, and it looks exactly like one that
pretends to be. So no rule can both wait for the first and go on for the second. We wait for the grace period, as for a node that is away, and then go on, which can
harm only that host's disks. A gateway with no disk gets no grace. Status goes on showing the claim, because only a caller who says how long it has waited gets it overruled.

The price is that the confirmation is slow in a large cluster, since anti-entropy visits one peer every 2 s. We did not measure it there.

The first test with real processes found the opposite fault. It happened to cut the gateway off from the leader, and status reads the leader's reports alone. So status showed
three copies although a write had missed one node, and `wait` would end after two leases of silence. A running gateway that has disks and that the leader does not hear now counts as making the claim.

## The format

A gateway that says that it runs an old program keeps the format from rising. It can really run that program, and is then exactly a host whose upgrade has not come yet.
A rise stops every older program, and with it the guests of that host. So a time limit would turn a slow upgrade of a fleet into an outage, and break the promise
that the cluster can be upgraded under load. Waiting costs only new features, and revoking ends it. This limit stays.

## A flood of reads

A write had waited 433 ms behind one gateway's reads of 1 MiB. There were two causes. The store handed every admitted read to the drive at once, up to 96 MiB, and it
began no commit while any read was waiting to be handed out. Now each gateway has 2 MiB of reads at the drive, and commits go first. A read counts as at least 16 KiB, so that
small reads fill at most half of the ring. A test of the store, with a drive that serves in order of arrival, requires that another gateway waits for fewer than 8 of 96 such reads.

We did not repeat the hostile flood with real processes. Honest reads of 1 MiB at depth 16, on three nodes in memory, gave 549 to 2,212 MiB/s with the bound and 1,095 to 2,150 without,
in eleven runs of each at a load average of 40 to 70. That is too noisy to show a cost, and a quiet machine with a real drive should check the 2 MiB.

Writes still share commits in order of arrival. Reordering them would touch the rule that old writes land first (R7), and is left to the next design of the store.

## Copy-on-write

On a full btrfs all three nodes failed to start, with `ENOSPC` from the store. A node now sets the no-copy-on-write flag on its data folder, which new files inherit. The
test that starts nodes, reads and removes a disk beside a program that keeps filling the file system then passed on btrfs too. The flag also turns off btrfs's own checksums, and the store has its own.
ZFS has no such flag, and we did not test it.

## A used-up overflow area

We had taken this for a rare case, so we tried it: scattered writes of 4 KiB at depth 128 on ext4, and a program that took all free space in one step. None of three nodes started again.
Their checkpoints had fallen behind by more than the 16 MiB of a small store's area, and a start must finish them. The same run passed with writes of 1 MiB, and on tmpfs.

| Option | Verdict |
| --- | --- |
| Always allocate for the largest backlog. | That is over 100 MiB for every node, also for the hundreds of a test cluster in memory. |
| Keep the backlog within the area. | A small store would slow its guests, although its file system has room. |
| **Grow the area with the backlog (chosen).** | The driver allocates as soon as the backlog has grown by 4 MiB, and gives that back after 10 s. In three such runs the area reached 40 to 44 MiB, and every node started. |

The area is still finite, since each start on a full file system takes a few pages of it. A node whose area is used up serves reads, but cannot start before there is room. A start records the node's return on its drive before it answers, and that record is how a later
start tells this drive from an older copy of it (R10). It must also finish a checkpoint. A read-only start would need a second kind of return, in the state machine too, and we did not build it.
We have not shown that it is impossible.

## A sync that fails

When a sync fails, Linux may have dropped the cached pages or the metadata that it could not write, and reports the error only once. A second sync can then succeed without them.
Waiting for room and syncing again would therefore acknowledge writes that are not on the drive, against promise 1. The only way on is to read back what the drive has, and that is what a start does.

**Superseded in part by [answering out of order](answers-out-of-order.md).** A queue no longer answers its requests in order.

# vhost-user-blk

**The problem.** Over NBD every request crosses QEMU and a socket, and QEMU keeps only 16 in flight.

## On the worker's own loop
`vhost-user-backend` brings its own threads, so each request would cross to a worker and back: the hand-off that
the gateway is built to avoid. We use the crates below it (`vhost`, `virtio-queue`, `vm-memory`) and watch the
guest's queues from the worker's loop, behind the same interface as an NBD connection. Limits, fairness and the
memory bounds apply without a line of their own. The price: `vhost` expects a blocking socket, and would spin on
one that is full, so the worker first checks that a whole message is there and that the answer has room.

## Reconnection without a record
After a crash the new process must know which requests are unfinished. The protocol offers a shared record for
that, which must stay consistent with the ring at every instruction. We answer each queue in order instead. Then
the ring's used index is the record, stopping a queue never waits for I/O, and a replay only repeats requests that
the guest has not had an answer to. The cost is that a slow request holds up its queue. It shows: with 64 writes in
flight, p99 is 3.3 to 4.0 ms against NBD's 2.1 to 2.3, although the median is better. The record was not built;
it is the next thing to try if that tail matters. A replay [needs two more numbers](bugs/repeated-vhost-write-comes-back.md), which fit in the ring too.

## The folder is the configuration
The protocol cannot name a disk, so each needs a socket. A list in the configuration file would need a reload for
every VM, and a list in the cluster's state would need an administrator's credential on every host. Letting QEMU
listen would be neatest, but as far as we know libvirt only connects. So an empty file in a folder becomes a socket.

## Memory that goes away
A hypervisor that shrank the file behind its guest's memory killed the gateway with SIGBUS, and so paused every guest on
the host. Refusing memory that is not sealed against shrinking would have been five lines. But it shuts out files on
hugetlbfs, which is how many hosts back their guests, and a sealed file of huge pages can still fault once a hole is
punched and none is left. So a handler puts private zeroes in the lost mapping's place and leaves a note, and the device
is hung up on. The trap is the write whose data was being copied: it now holds zeroes, and must not reach the disk. The
test takes away only that data first, and reads the sector back.

## Growth and migration
The `vhost` crate cannot send the message that says "read my configuration again", and keeps the socket for it to itself.
The worker peeks at every message anyway, and a peek yields a copy of the file that came with it, so it sends those twelve
bytes itself. Trying it through libvirt showed that QEMU does not read the size again after a reconnection, so a disk that
grew while the gateway restarted stayed small. Now every start of the device is announced as a change.

For NBD we read QEMU's behaviour off experiments: it learns the size at each connection, and then accepts `block_resize`
up to it. Hanging up is the only way to make it connect, and would be an I/O error for a client that does not reconnect.
The gateway cannot tell the two apart, so that is a setting.

Live migration needed only the log of written pages. A real guest migrated twice without that log and noticed nothing, so the log
has a test of its own. Answering in order pays here again: a stopped queue has nothing in
flight as far as the guest knows, and the destination repeats whatever was not handed back. Its first write claims the
disk, which drains the source, so a repeated write always lands after the original.

## Against NBD
Six nodes in memory on 16 idle cores, one disk of 256 MiB, three runs of 2 s; the range of the three. The clients
are on the host: fio for NBD, and a small loop on libblkio for vhost-user. So NBD is spared QEMU and its limit of 16.

| | NBD, a second | vhost-user, a second | NBD, p50 µs | vhost-user, p50 µs |
| --- | --- | --- | --- | --- |
| 4 KiB read, depth 1 | 3,328–3,808 | 3,686–4,613 | 234–272 | 213–261 |
| 4 KiB write, depth 1 | 3,141–3,500 | 3,451–3,713 | 252–280 | 257–279 |
| 4 KiB read, depth 64 | 63,211–72,178 | 68,030–77,786 | 847–987 | 796–917 |
| 4 KiB write, depth 64 | 42,286–46,795 | 45,192–53,790 | 1,318–1,466 | 1,116–1,267 |
| 1 MiB read, depth 8 | 988–1,060 | 975–1,130 | 7,110–7,569 | 6,894–7,922 |
| 1 MiB write, depth 8 | 343–377 | 454–502 | 20,578–21,889 | 15,693–16,483 |

Measured again with the scheduler, on 12 cores of a busy machine, in three pairs of runs of 1 s, vhost-user did this much of NBD's
rate: 0.87 to 1.25 for a 4 KiB read at depth 1, and 1.02 to 1.17 for a write; 0.66 to 1.52 and 1.04 to 1.27 at depth 64; 1.07 to
1.11 for 1 MiB reads, and 1.24 to 1.49 for writes.

From inside an emulated guest, `dd` with direct I/O:

| | NBD | vhost-user |
| --- | --- | --- |
| a 4 KiB read | 529–635 µs | 409–442 µs |
| a 4 KiB write | 627–666 µs | 522–584 µs |
| a 1 MiB read | 2.7–3.0 ms | 2.6–3.4 ms |

We expected more from leaving out the socket. It is worth about a tenth, because a worker's time goes to its links
to the nodes. The gain is in leaving out QEMU: about 0.1 ms a request. KVM could not run a guest on the machines
that we had, so the figures from inside include the emulator's own cost.

## Checking every answer
The simulator cannot reach this code, and a guest that sums its files misses a stale read of anything it has replaced since. Rather than
write a second checker, a [bridge](../cli/tests/cluster/vhost/bridge.rs) in the tests offers a vhost-user-blk device as an NBD export, and the
checked load drives that. It queues each request once and waits for an interrupt, as a guest does, so only the gateway's own replay can
finish what a crash left.
With that replay taken out, both of its tests stall, and fail.

## The limits in detail

- Each queue answers in the order in which it was asked, so a request that must wait holds up those behind it. A request that overlaps
  an unanswered write, in any queue, is begun only after that has been answered.
- A gateway that restarts does every unanswered write again, before anything new, so the guest cannot tell. After a restart, a pause or a migration,
  nothing new is begun until the hypervisor has started as many queues as the guest had, which [each queue notes](bugs/repeated-vhost-write-comes-back.md#a-queue-that-is-yet-to-be-started).
- A guest that accepts several queues and declines `VIRTIO_RING_F_EVENT_IDX` has at most 255 requests of a queue under way at once.
- A VM that reconnects while the voters are away stands still for a second, and then runs on while its requests wait. A VM that starts then waits for them.
- A VM that is paused first waits up to 200 ms for its requests in flight. A write that takes longer may land during the pause, and is done again afterwards.
- Zeroing without the flag `unmap` writes the zeroes, and so takes space.
- The protocol cannot say why a disk was refused. The gateway's log does.
- The gateway maps the guest's memory. Its core dumps leave that memory out. A hypervisor that takes the memory away loses its device, and harms no other.
- A descriptor chain may be as long as its queue, or have 128 descriptors if that is more. A longer chain, a loop or
  a buffer outside the guest's memory stops that queue until the guest resets the device, and the gateway logs it.
- A guest cannot hold up the gateway: each chain is read once, at most 2 MiB of a request are copied at a time, and every
  request counts towards [the disk's limits](../docs/limits.md). But a hypervisor that means harm can, for example with memory
  on a file system that never answers. systemd's watchdog then restarts the gateway after a minute.

## How guests are tested

```sh
cargo test -p paddock --test cluster guest
```

Debian's kernel boots from one Paddock disk, with an ext4 root on another, once over NBD with the very options
that `paddock disk info` prints and once over vhost-user-blk with two queues. Two processes keep replacing files
of up to 4 MiB, drop the page cache, and check every file's sum. Meanwhile a zone is stopped and another is
killed, and while each is away the gateway restarts, once killed and once stopped. The guest must see no error,
and `e2fsck` must find nothing afterwards.

Two more tests move the same guest to another gateway and back with QEMU's live migration, over NBD and over vhost-user-blk,
the second time with a zone stopped. The old side must be unable to write, and over NBD, where QEMU can time them, no write on
the new side may take over 200 ms. A slower move is repeated if waiting for a processor explains it, and otherwise fails the test. Another grows a disk of each kind under the running guest. One boots it through libvirt
from the XML that `paddock disk info` prints, restarts the gateway and grows the disk, and one moves it between two libvirt
daemons and back with `virsh migrate --live`.

The guest is emulated, so the tests need no KVM, and they have not been run under it. They use QEMU 10.0 and libvirt 9.0.
The XML for vhost-user-blk was tried by hand, with a restart of the gateway and `virsh migrate`. So were, over NBD, a migration that is
aborted, a paused guest's, and `--p2p --postcopy`.

`cargo test -p paddock --test cluster vhost_faults` migrates a guest that keeps reading, ends its gateway or the keeper on the way, and compares its memory on both sides.

`cargo test -p paddock --test cluster faults::vhost` needs no guest. It checks every answer on two queues while zones and the
gateway are stopped, killed and paused.

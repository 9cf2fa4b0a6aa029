# The NVMe/TCP target

## The problem

Kubernetes and OpenStack give a workload a block device of its host, and Paddock had none. Tried as a new operator would, that was the first reason not to use it.

## Which kind of device

Three throwaway servers over memory were tried in an emulated guest with Linux 6.12. Under emulation only the order of the speeds counts. The last three rows were read or argued.

| | NVMe/TCP | ublk | NBD by netlink |
| --- | --- | --- | --- |
| 4 KiB writes a second, depth 32 | 7,900–8,900 | 33,000–43,000 | 11,000 |
| Who reconnects | the kernel | a root process | a root process |
| Grows in use | yes | not in 6.12 | on reconnection |
| OpenStack attaches and grows it unpatched | yes | no | no |

NVMe/TCP is the slowest there, but it alone needs no root daemon and serves every platform. Its protocol can also be tested without a kernel.

## Decisions

- **One I/O queue.** A disk has one worker, so more queues would add no parallelism in the gateway. With one, a controller is one client of the gateway's core, and a reset is a reconnection.
  The rule for late writes then holds with no change to the core. Several queues would have been hung up on by that rule, whenever two wrote the same block.
- **Admin queues stay on the server's thread,** so a busy worker never misses a keep-alive. They learn a new size from the worker, and not from the view: else a host could write to the new part before the worker has that view, and get an error.
- **Writes travel in their capsules,** up to 1 MiB. Asking for data (R2T) costs a round trip, and a write that waits for its data behind a command that waits for memory could deadlock. Linux never needs it, so it is refused with a status.
- **The NQN has the token, and not the disk's name.** A snapshot's full name can be longer than an NQN.
- **A removed token is an empty subsystem.** Refusing its Connect with *do not retry* is the obvious way. But as we recall Linux's history, only 6.10 and later give up at that, and OpenStack tells the kernel to retry for ever.
  With no namespace, the kernel's scan removes the device and fails what waited. That was seen on 6.12 only.
- **Only root connects.** sock_diag gives the user of the peer's socket. The socket must also be established and have an inode, since the kernel reports user 0 for one that is closed.
- **The port is always out of other users' reach:** systemd holds it, or it is below 1024. Any other setting is refused, since the kernel would send its writes to whoever took the port.
  Plain socket activation would let any connection start a node that was stopped for maintenance. So the socket starts a unit that does nothing, and the real services get it through `Sockets=`.
- **That unit also orders the shutdown.** A mount made by hand is a local one to systemd, and is unmounted after the gateway has stopped. Ordering it through `blockdev@.target` would make a cycle with `local-fs.target` (argued, not tried). So the unit unmounts by itself.
- **NBD and NVMe share** their buffers, socket and loop, in `core/stream` and `runtime/frontend/stream`.

## Wrong guesses

- The target first demanded that a deallocation carry exactly its ranges. The native client agreed, and every discard from Linux failed: it always sends 4 KiB.
- A guest with two emulated processors hung in one of the first boots, with a timer lost on the second. The guests now have one.

## Figures

On a very busy machine, a kill of the packaged gateway paused a write for 1.4 to 1.8 s in five trials, under emulation. One second of that is the kernel's shortest delay before it reconnects.

The fuzzer ran 2.9 million inputs in five minutes, and found nothing.

`paddock-bench transports --nodes 3` gave these rates, as a percentage of NBD's on the Unix socket. The aim is 90. The first column has the medians of three runs of a release build on a quiet machine.
The others are one run each of a development build on a busy one, where single trials ranged from 55 to 179.

| | Quiet, default socket | Busy, default (BBR) | Reno | Reno, 4 MiB send buffer | Reno, 256 KiB |
| --- | --- | --- | --- | --- | --- |
| 4 KiB writes, depth 1 and 128 | 105–113 | | | | |
| 4 KiB reads, depth 1 and 128 | 93–106 | | | | |
| 64 KiB writes | 76–92 | 93 | 74 | 115 | 95 |
| 64 KiB reads | 79–85 | 87 | 107 | 108 | 109 |
| 1 MiB writes | 105–120 | 117 | 102 | 104 | 81 |
| 1 MiB reads | 83–85 | 92 | 100 | 101 | 101 |

Large reads missed the aim, and reached it in all three runs with Reno, so the target sets that. The send buffer showed no effect, and keeps its default.
Reno has not been measured on a quiet machine. It governs only what the gateway sends, so 64 KiB writes may still miss the aim.

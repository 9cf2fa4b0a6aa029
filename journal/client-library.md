# The client library

The threads that served disks lived in one folder of the daemon, together with NBD and vhost-user. The worker's error type
listed both protocols, memory was admitted in a type of NBD's, and every part held the daemon's `Handle`. A third front end, or
a program that embeds Paddock, would have had to live in the daemon too.

## Where to cut

| Option | Verdict |
| --- | --- |
| An `open`, `read`, `write` interface, with NBD and vhost-user on top of it. | The usual shape of such a library. But every request would cross from the front end's thread to the worker's and back, and a [wake-up](wake-ups.md) costs more than serving a request. |
| Give each front end the gateway core, and let it run its own loop. | No hand-off. But each would repeat the memory budgets, the fairness between clients and the rule about a [dead connection's writes](nbd-server.md), and two loops could not share one disk. |
| **The worker keeps the loop, and calls the front end through a trait.** | Chosen. It is what the code already did, so the data path gains no hand-off, copy or lock. |

`open`, `read` and `write` are then just one more front end, `runtime/frontend/local`. It does pay for the hand-off, since its
callers have threads of their own. We wrote it against the public interface, to find out whether that is enough for a front end
with no network protocol. It needed one addition: an identity for a client in the library's own process.

## What the library leaves to its process

The daemon raised the limit on open files, and aborted when a worker panicked. A library must do neither, so both stayed in
the daemon, which starts the workers' threads through the `Environment` trait. The same trait hides the threads that follow the
log and send heartbeats, because a node shares those between its replica and its gateway.

The vhost-user front end still installs a SIGBUS handler, which is process-wide. It cannot survive a hypervisor that truncates
its memory without one. That is a reason for it to be a crate apart.

## What a request costs

NBD's decoder and the virtqueue both work out a request's cost before they allocate for it, and neither should depend on a
crate that has threads and sockets. So `RequestCost` is in `core/types`, and `core/nbd` now knows this one thing about Paddock.
The alternative was the same constants in two crates.

We did not measure the speed before and after.

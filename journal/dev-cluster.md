# A cluster on one machine, without a supervisor

Tests and benchmarks kill, freeze and restart processes behind the back of `paddock dev`, run many clusters
at once, and often run where no init reaps orphans.

## Knowing which process is whose
- *A supervisor process* knows its children exactly, but is one more thing that gets killed, and knows
  nothing of a node that someone started by hand.
- *A pid file and `kill(pid, 0)`* takes a zombie for a running node, and a reused id for ours.
- *Scanning `/proc` for the arguments* finds a node started by hand. But a dying process loses its arguments
  before it closes its files, so `kill` followed by `start` could find the store still locked.

What was built: the id with its start time first, the scan as the fallback, and a pidfd for every signal and
wait. A pidfd becomes readable only when the last thread has gone. The folder is the only state.

One case has no exact answer. A process that has just been sent SIGTERM from outside looks like any running
one. So `start` gives a running process five seconds to leave before it concludes that there is nothing to do.

## Addresses
Each cluster takes a random /21 of 127.0.0.0/8, with fixed ports. Random ports on shared addresses would keep
sockets apart too, but a packet filter aimed at one cluster would hit the others. A subnet is skipped if it
has sockets, and claimed with an abstract unix socket while the cluster is launched. A cluster that is down
leaves no trace, so each new one has about one chance in 8,000 of taking its addresses.

## Measured
All on 6 cores of a machine that was busy with other work, with the data in memory.

| | |
| --- | --- |
| `up`, 600 nodes in 20 zones, until I/O works | 5.5 s |
| `add`, 60 more, until all are members | 2.2 s |
| `down`, 660 nodes | 1.2 s |
| `up` again, 132 nodes, 2,400 disks, a rebalance pending | 5.6 s |
| the same with 660 nodes | 96 s |

The last ran with a load average near 200 and went through 60 epochs. Its cause was not found.

## Loop devices

A store on tmpfs does no direct I/O and no syncs, so a benchmark on `paddock dev` measured another path than production's. Loop devices cure that, but they belong to the machine, and outlive any process.

| Option | Result |
| --- | --- |
| Each node holds its device, which the kernel removes with it | Nothing can leak. But scripts restart a node with the command in `cluster.json`, and the node's path would by then lead to nothing, or to somebody else's device. |
| Attach at `up`, and detach at `down` | Scripts work. A killed test leaks its devices. |
| **Both, by the cluster's lifetime** | Chosen. A detached cluster has its devices until `dev down`, like its processes. A cluster that belongs to a handle keeps them open and marked for removal, so the kernel removes them however that process ends. |

A node's configuration names a link, because a device gets another number each time. `start` asks `losetup` which device has the image, and mends the link first. `down` removes the link before the device.

No speed was measured.

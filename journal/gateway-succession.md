# A gateway's sockets outlive its process

**The problem.** Every release restarted every gateway, and each guest then waited for a second, although the process was back after a fifth of that.
QEMU's NBD client tries to reconnect at once, is refused, and sleeps for a second. Clients that do not reconnect got errors, and a migrating guest on vhost-user-blk waited for minutes.
A gateway that hung was ended after a minute, and only under systemd. A disk's growth on NBD needed a restart of the gateway of all disks.

## After a crash

| Option | Result |
| --- | --- |
| A socket unit, or systemd's descriptor store. | Nothing for `paddock dev`, for containers or for a changed path. A socket unit also lets clients hang for as long as the service is stopped. |
| `gateway run` as a supervisor with a child. | The recorded process would not be the one that serves, so a pause or a kill by its id would mean something else. |
| The keeper holds the listeners. | Chosen. It exists wherever a gateway does, and its links already survive its own kill. |

The keeper lets a listener go after three seconds, so that the clients of a gateway that stays away are refused. It now runs for as long as a gateway does, and the package asks it to end at an upgrade.
A keeper that hangs would keep the next gateway from its path. So if it does not answer, the gateway replaces a Unix socket whose listening process has ended. A TCP port has no such way out.
Holding vhost-user's listeners would gain nothing and cost much: QEMU waits for its `reconnect` timer before the first attempt, and stands still with its main lock held while a connection is unanswered.

A watchdog thread counts its own looks at the other threads, so a process that was stopped as a whole does not count as hung. After 3.5 s it triggers systemd's watchdog, or else executes the program again under the same id.
It also feeds systemd. The main thread did that before, but it syncs files, and a slow system drive would have ended the gateway within four seconds.

systemd's own timer counts time, and so cannot tell a stopped process from a starved one. In an emulated host on an overloaded machine, it ended a sound gateway seven times in five minutes, under a checked load on ext4 that went on without an error.
`WatchdogSec` was four seconds then, and is now a minute, as for a node. A hung thread is still noticed after 3.5 s, by the watchdog thread. What freezes a whole process is deliberate, such as SIGSTOP, or outlasts a restart, such as a dead system drive.
Ending a sound gateway is worse: without the voters its guests cannot get in again. The keeper could count its looks at a stopped gateway, and so have both. That was not built.

### The second that vhost-user and NVMe clients wait

It is the client's timer, which starts when it sees the connection end. QEMU 10.0 was given a socket whose listener stayed open, and the connection was closed, half closed and reset.
With `reconnect=1` it came back after 1,010, 1,006 and 1,017 ms, and with `reconnect-ms=100` after 108, 101 and 102 ms. By its source, Linux refuses an NVMe `reconnect_delay` under one second, which is what Paddock sets.
So no way of ending the connection helps. The only cure is that the client never sees the end, with the keeper holding the connection itself:

- **On NVMe/TCP** the bytes that the gateway has read die with it, and the stream has no way to find the next command's start. The gateway would have to journal every command in shared memory before it consumes it, which every request would pay for.
- **On vhost-user-blk** it can work, since the rings lie in the guest's memory, and a succession already saves the rest. The gateway would deposit that after each control message, and withdraw it before the next. A death in between falls back to a reconnection.
  The next gateway must treat the device as reconnected, and a request that crashes it would be served again at once. It was not built. From QEMU 9.2 on, `reconnect-ms=100` does the same for less.

## At an upgrade

This is the first design, in which the successor attached every disk anew. [The second](#the-successor-keeps-the-session) keeps all that is said here of connections.

| Option | Result |
| --- | --- |
| The successor keeps the session and the generations. | Not built. It needs no round trip to the voters, and so would cost about the 3 ms of the transfer. But stamps, floors, hints, heartbeats' clocks and open proposals would all become a format between releases, and a mistake would give two writes one stamp. |
| Both processes run, and disks move one by one. | Not built. A voter feeds one process of a gateway, and a second hello ends the first one's session. |
| The old process drains and detaches, and the successor attaches. | Chosen. The cluster sees a restart, so no rule of the state changes, and generations keep the two apart. |
| The operator's command starts the successor. | It would run in the operator's session and not in the service. So the gateway starts it, and the command only asks. |

Nothing is passed while it is in flight. A half-read request goes over as the bytes that have arrived, which the successor decodes again, and a half-sent reply as the bytes that are left.
A ring needs nothing, since the guest's memory has its state. The `vhost` crate keeps the negotiated features private, so the successor replays three messages to it.
TLS stays out: rustls exports its secrets only for the kernel's TLS, and such clients reconnect at their first attempt anyway.

The first sketch treated an inherited connection as a reconnection. That is wrong, because a client which reconnects has dropped its old connections, and this one has not. Each of these has a story and a mutant:

- A write that its client gave up long ago may still be in the network. So each connection keeps its age and its forbidden bytes, and all of a disk's connections are admitted in one step.
- Between the processes the disk is detached, so a snapshot or a migration's destination reads it without asking. The successor judges each connection for those.
- A copy or fio leaves no record when it loses its disk, and would be admitted as a new client. So a connection goes on only if its attachment's use is the same.
- A client that has lost no connection is done when it closes. The successor believes that only if all of the key's connections have come along.

The exhaustive model was not extended, since no event or transition of the state is new.

### In the random runs

The simulator's world drains a standalone gateway, saves its connections, has it let go, and starts its successor. What a client sends meanwhile waits, as in a socket. So the loads and their checks are unchanged, and judge an inherited connection as the same one.
The old process is killed early in one succession of three, and any other fault may strike at any step. A succession is called off while a load of snapshots or copies is connected there, because those cannot take a hang-up.
The successor starts only after the old process has ended, so the runs do not play the time in which both follow the log.

Real processes were tried too, by a second reader: about 1,400 successions back to back, beside snapshots, growth, dying leaders, one-way cuts, take-overs, migrations and a hold of one second. Linux guests with four queues ran under QEMU 10 and 7.2.
No answer was wrong, and no write was lost. [Two lesser faults](bugs/successor-dials-for-one-thread.md) were found.

### Where the time went

These are single runs on eight cores of a busy machine, with a debug build, 15 nodes, 80 disks at the gateway and 1,000 requests a second.

| Version | Drain and transfer | Until detached | From then until attached | Longest stall |
| --- | --- | --- | --- | --- |
| The successor joins the cluster after the transfer ("Pass a gateway's connections…"). | 3 ms | 33, 40 ms | 50, 41 ms | 115, 119 ms |
| It reads the state and dials the drives before the pause. | 2 ms | 28, 28, 43 ms | 35, 48, 70 ms | 70, 81, 130 ms |
| It also waits for its hello, and opens its links to the voters first. | 2 ms | 38, 35 ms | 54, 50, 40 ms | 97, 102, 70 ms |

The second version removed about 30 ms of handshakes and first heartbeats after the attachment. It sent its hello beside its reports of the keys. The hello changed each disk's hold, which made those reports stale, so a disk took three entries.
The third takes two, but its gain is lost in this machine's noise. Sending the hello last would take one, but a hello after the attachments has all their slots levelled, as after a crash.

A successor that follows the log early takes the voter's pushes from its predecessor. It therefore stops its control thread once it has a view, and the predecessor subscribes again.

Most of the detachment is the wait until the voters have heard the drives of the last writes (floor rule). A plain close skips that wait. A succession could too, but then three drives that go back at that moment would go unnoticed, so it does not.

On an idle machine with an optimised build, 160 disks and about 8,000 paced requests a second beside three full queues, [an upgrade stalled guests for 102 to 119 ms](earlier-benchmarks.md#a-gateways-restart). That misses the goal of 100 ms.
One QEMU alone waited for 40 ms, with a debug build on a busy machine. In alternating runs, a crash took 161 to 184 ms, against 1,062 to 1,078 ms at d8a110cd. A hung worker cost its QEMU 3.4 to 3.5 s in three trials.

The floor of this design is the transfer, one heartbeat and three commits, which those 40 ms bound from above. The rest grows with the disks and the load, and was not profiled on the idle machine. These were not tried:

- Skip the wait for the heartbeat, or let the successor finish it with the old process's floors.
- Let the old process log the hello together with its last detachments, which saves a commit.
- Open links for every thread that the old process had. In a small cluster all workers begin on one thread, so the backlog after the pause may start threads that must dial. In a large one, [each worker's thread now dials](bugs/successor-dials-for-one-thread.md).

## The successor keeps the session

The first design waited for a heartbeat and three commits, with every guest paused. Those grow with the cluster and with the voters' load. Among 1,000 nodes on borrowed machines, 50 gateways that were replaced at once stalled guests for 25 s.

| Option | Verdict |
| --- | --- |
| One event that moves all keys and disks to the new session. | It still waits for a commit, and for every drive to install it. |
| The next generation is granted beforehand, and drives accept both. | It changes the fencing rule, on which all else rests. |
| The successor has the same session, and goes on in the same generations. | Chosen. The state and the drives have no new rule, and the detachment's code goes away. |

The first design had refused this, since stamps, floors, hints, clocks and open proposals would all become a format. Most of them need not:

- **Open proposals** are not passed. The old process waits until it has none about a disk or a key, and calls the succession off after a second. From then on its core has no output.
- **Three counters** are passed: stamps, connections and requests. The last was nearly missed. A migration's destination names its requests by number in the state, so a successor that counted anew would have read without waiting for the source.
- **Floors** could be a million runs. So the old process first logs its signed watermarks and waits for a barrier, while it still serves. Only the floors of the writes since then are passed.
- **Hints** are passed. A third copy that is not yet late is waited for.
- **The clock** goes on, 15 s ahead. Proposals' ids and heartbeats' numbers start from it.

The simulator found the need for that last one at once: every successor stopped, since the voters had heard more heartbeats of its session than it remembered.
The cure has a cost. A hypervisor that is reverted with its memory was no longer found out if its gateway was replaced before its next heartbeat was answered. [Numbering heartbeats by the clock](attacks-on-shorter-paths.md#a-successor-hid-a-revert) has cured most of that.

[A model](../tools/model/src/succession.rs) visits all 658 states of two processes, three writes and a snapshot, and catches five flaws. It leaves out floors, hints and keys, which stories with mutants cover.
The random runs now also call a saved succession off. In 497 of them, with 1,719 successions, no answer was wrong. One failed since a trial began during a drain ([changed](changed-tests/succession-in-one-session.md)).
Two failed for causes in which no succession shows, and were not traced: at a286c3c9, a drained drive is not retired in seed 161, and a read waits for a hung node beside a failed drive in seed 10974.

### Where the time goes now

`paddock-bench restarts` on eight cores of a busy machine, without link-time optimisation, gave QEMU 142 to 158 ms with the first design, and 52 to 90 ms in eleven runs with the second. A calm run gave 18 to 30 ms. Two runs under the profiler gave 133 and 137 ms, and one of those showed:

| Step | Took | Since changed |
| --- | --- | --- |
| draining and settling | 2 to 5 ms | |
| encoding, sending and decoding 160 connections | 5 to 9 ms | |
| fetching a view | 6 ms | It begins beside the decoding. |
| rebuilding the front ends | 9 ms | A client's process is passed along, and not looked up in `/proc` again. That took four lookups for each vhost-user device. |
| admitting the connections, all on one thread and before any request | 50 ms | The same. And each worker has a thread of its own until all are admitted, with links that it has dialled beforehand. |

Those three changes were measured only together. The successor's part fell from 43 to 57 ms to 11 to 15 ms, by the gateway's log. Both designs then ran in turn, on the same eight cores:

| QEMU's longest request, in three runs each | Calm | Upgrade |
| --- | --- | --- |
| the first design | 25 to 53 ms | 169 to 217 ms |
| the second | 26 to 48 ms | 48 to 63 ms |
| the first again | 35 to 41 ms | 168 to 189 ms |
| the second again | 24 to 35 ms | 43 to 49 ms |

The pause is now 3 to 6 ms of draining, 7 ms of transfer and 11 to 15 ms in the successor. Its floor is the slowest request in flight, some 1,000 files passed, a round trip for the view, and about twenty system calls for each connection, shared among the workers.
That is an estimated 5 ms here. What stands in the way is that the steps do not overlap: one thread decodes all connections, at 40 µs each, and then rebuilds their front ends. Both grow with the connections, and neither with the cluster.
Sending each worker's connections as a message of its own would overlap them. That was not tried, and the second design was not timed on an idle machine.

A gateway among 1,000 hosts needs about 1,900 links. The successor gave those four seconds, and would then have let guests wait for the rest. It now waits for up to 30 s, for as long as links keep coming up.

## A disk that grows

NBD states a size only in its handshake, so the client must reconnect, and the gateway cannot tell which clients do. A flag of `disk grow` would have needed an event.
`paddock gateway reconnect DISK` uses the socket that the restart needed anyway, and the operator is on that host for `block_resize` in any case.

## On an idle machine

`paddock-bench restarts --runs 2` ran three times with each build in turn, on 32 idle cores and without link-time optimisation. Over all four kinds of client, an upgrade's longest request took 108 to 274 ms at 6ed6efde, and 19 to 35 ms at 24dffd98.
After a kill, QEMU waited 150 to 182 ms with the first, and 151 to 179 with the second.

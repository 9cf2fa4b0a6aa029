# The keeper

**The problem.** During a live migration the gateway marks the pages that it writes in QEMU's log. QEMU collects the marks once in each pass, and
throws them away if the socket closes. A guest whose gateway died near the switch-over [arrived with wrong data](bugs/vhost-migration-loses-reads.md).
The first fix left a note in the rings, by which the destination refused such a guest. It refused some intact guests too, missed one damaged guest in
127 and all without event indices, and did nothing for the guest's memory.

## The options

| Option | Result |
| --- | --- |
| Serve no ring while the log is on. | Right, but the disk pauses for the whole copy. It is what a gateway does without a keeper. |
| Answer a read only once its mark is collected. | The same pause, pass by pass: 12 s for one read in an earlier trial. |
| Offer no log. | QEMU then refuses to migrate, and even to save a paused VM. |
| Repeat reads at the destination. | Unsound: buffers are reused, and blocks overwritten. |
| A second process holds the socket open until the log is empty. | Chosen. |
| That process hands the socket back to the next gateway. | Not built. It would spare the wait for the end of the pass, but must keep all of the device's state, and stay right if either side dies halfway through a message. |

So the rule is: **while the log is on, the rings run only if the keeper has confirmed that it has the socket.** A paused ring is a stopped ring. It forgets what is in flight
and repeats it later, as after a VM's pause, so no result has to be parked.

## What the keeper says to QEMU

The first design had the keeper answer each message properly. It fails if the gateway dies between reading a message and answering it: QEMU then waits
with its main lock held, never ends its pass, and the keeper waits for the log for ever. Nobody can tell that state from an idle QEMU. A note from the gateway
before and after each message only makes the window smaller.

So the keeper follows no conversation. It sends one answer when it takes over, and one for each batch of bytes that arrives, and no answer fits any request.
By QEMU's source (7.2, 10.0 and later), a wrong answer fails the request and keeps the connection. In a stop, QEMU then reads the ring's index from the guest's memory,
which is the right one since rings answer in order, and collects the log. A spare answer does no harm, since all are alike. Three things follow:

- **QEMU aborts if a request fails while it turns the log on.** So the gateway first handed the socket over only after the last of those, when every queue has the flag for logging.
  That was not enough. A gateway that is killed with a message unread resets the connection, which QEMU also takes for a failed request, and one VM in a random trial aborted so.
  Now the keeper gets the socket before the log is acknowledged. Until the gateway says that the log is in use, the keeper only closes the socket in good order. Without a keeper, that millisecond remains.
- **A cancelled migration never collects its log.** QEMU then gives the rings' addresses without that flag, and the keeper closes when it sees that.
  It tries every word as the start of such a message, since the gateway may have read half of one.
- **A VM's devices share one log,** which the last of them to stop collects. So the keeper closes their sockets together, and none while a gateway serves another.

By its source, QEMU from 10.1 on fails a migration if the stop of a device fails, as it does if the socket has closed. That is safe. Only 10.0 was run.

## A keeper that is killed

The gateway sends the socket and the log over a link of their own, and the keeper only peeks at that message. Files that wait in a socket stay open, so systemd's
descriptor store need hold only the link, and a new keeper finds everything in it. `FDPOLL=0` is needed, or systemd drops the link when the gateway ends.
A socket unit starts the keeper, and it ends after ten idle seconds. Hosts that never migrate so run none, and an upgrade needs no restart of it.

Without systemd nothing holds the link, so killing keeper and gateway gave a guest wrong memory. Such a keeper now confirms no link, and the disk pauses as it does without a keeper.
`--without-systemd` took the old risk for anybody who asked. It now counts only for a keeper that `paddock dev` has started, whose clusters have that option on record, and whose disks would otherwise pause in every migration. Leaving the socket in flight in one of QEMU's own was rejected: it would stay open, but with nobody to answer, QEMU would hang at its next message.

## A QEMU before 8.2

Its destination cannot be kept from running a guest with wrong memory. The commit "Try pausing a migrating disk under a QEMU before 8.2" took no risk there: the rings stood still during the copy unless QEMU had awaited a confirmation when it enabled them.
It was withdrawn. Under QEMU 7.2, which is Debian 12's, `a_migrating_guest_goes_on_reading_during_the_copy` got no read in two minutes, and under 10.0 it passed. So every migration would stop its guest's disks for the whole copy, to guard against a `yank` of the disk's socket at that moment.

## Random trials

An emulated guest of 64 MiB kept reading under QEMU 10.0, with one disk or two, and its buffers were compared on both sides after each migration. The fault came at a random
moment: within 4 ms of the start, during the copy, or near the switch-over. There was no systemd.

| The source's gateway | Migrations | Wrong memory |
| --- | --- | --- |
| runs on | 42 | 0 |
| is killed, or stopped, and stays away | 147 | 0, and the one abort above |
| is killed and started again | 49 | 0 |
| is killed, after the keeper was killed and started again | 51 | 0 |
| is killed together with the keeper, as a control | 46 | 35 |

With the abort mended, 221 more migrations were all right. In 190 of them the gateway was killed within 2 ms of the start. The abort had shown in only one of 24 such kills, so its test is the better evidence.

## A VM that reconnects without a quorum

QEMU awaits each answer with its main lock held, and the gateway gave none before the voters had admitted the client. So the whole VM froze.

Hanging up after a moment was the obvious cure. But QEMU tries only four times when it starts, so a VM that starts during an election would fail, and a running VM
would lose that moment at each attempt. Since rings can now be paused, the gateway instead answers after one second, with the rings paused until the disk is open.
Only the disk's size waits. QEMU asks for that when it starts, and not when it reconnects, so a refused VM still fails to start.
The second lets a refusal come first, for clients that take any answer for an admission. But a refusal takes 400 ms, so a barred VM stood still for 28% of its time.
A client whose last attempt was refused is therefore answered at once.

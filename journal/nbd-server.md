# The NBD server and the gateway's threads

**The problem.** Every guest operation passes through here, a host may have thousands of disks open, and the
clients belong to customers. Waking another CPU cost 84 µs a round trip in our measurements of other systems,
as much as a whole read should take. So: no hand-offs, and no client may hurt another.

Figures below are from three or six nodes on a 32-core machine that was busy with other work. Counts and
memory can be trusted; times are upper bounds.

## Our own protocol code
The Rust NBD servers that exist are blocking, or GPL and without structured replies. The protocol is small, and
as a state machine it can be fuzzed without sockets: 20,000 seeded streams, mangled, cut at random and held back
at random, must give the same commands and replies as the same stream in one piece.

## One loop for each disk, and a lobby in front
A worker owns its clients' sockets, a gateway core and its own links. The alternative, tasks for connections and
channels to a core, costs two wake-ups an operation and was not built. A turn reads what is ready and writes once
to each socket, so batching comes by itself: 2.7 turns a read at depth 1, and 16 reads a turn at depth 64.

Handshakes run on another thread, because a TLS handshake or a list of 40,000 disks would stop a worker's guests.

A name keeps its worker for good, because each worker draws its own stamps. The first plan forgot removed disks,
to bound the table. But a client that still waits at the old worker can then attach a new disk of that name while
another worker does too. The table is now keyed by 16 bits of the name's hash and never shrinks.

## Memory is admitted before it is taken
The decoder asks before it takes a payload, and a request that is not admitted stays in its socket. One bound for
the whole worker is not enough: eight clients that ask for 32 MiB and never read would stop every other disk. So
each disk has 2 MiB of its own, and a worker that has run out hangs up on those that have kept it waiting 5 s.
Nobody is hung up on merely for being slow, since a paused VM looks just the same.

The plan was to slice payloads out of a shared receive buffer, with no copy. We dropped it on paper: one stalled
4 KiB write would pin its whole buffer, and the books would be wrong by up to 16 times. Each write has its own
allocation; what arrives with the header is copied, and the rest of a large one is received in place. In return an
idle connection has no buffer: 2,000 disks attach in 0.21 to 0.25 s, and the gateway then has 27 MiB.

With 236 hostile connections on one worker, the gateway peaked at 109 MiB and a healthy disk's longest stall
was 95 ms. The first version of that test peaked at 51 MiB and proved little: it read holes, which take no memory.

## A dead connection's writes
Back-pressure makes an old hazard likely: a write waits in a connection that has died, the client reconnects and
writes newer data, and then the old write gets its turn. Waiting for the old connection's close event would be a
race, so each new client makes the worker ask the kernel about the disk's other connections, and drop the dead
ones. With that check taken out, its test reads "old" where it wrote "new".

We took that to hold on loopback TCP too, and wrote down only a network's delay as the limit. An audit then got a wrong
answer in 2 of 728 closes that had unsent data behind them, and in none of 823 resets. TCP's close queues behind the data,
so our own back-pressure hid it. We saw three ways out, and built the last:

- Hold the new client until the old connection has drained. A live neighbour that stalls would then block it for ever.
- Make the old client's kernel answer, by sending the first byte of the next reply early. That would work between hosts
  too, but adds a timer and a half-sent reply to every connection, for clients that we advise against.
- Ask the kernel for the state of the *client's* socket, through `sock_diag`. It is exact, on one host.

### From another host
That left the one limit in which working hardware gives a wrong answer: the network drops out, QEMU closes and reconnects, and
the gateway never hears the close. A test with QEMU in a network namespace read old data at once. So we went back to the second way.

| Option | Verdict |
| --- | --- |
| Hang up on the disk's other connections. | NBD lets one client have many, and `nbdcopy` does. |
| A keepalive probe. | It carries no data, and a closed socket that is still sending acknowledges it. |
| A byte of urgent data. | A second one that comes before the first is passed would land in the stream. |
| A TLS key update. | It makes every client's library do something rare, in the middle of a write. |
| **The next TLS record's first byte, early.** | Chosen. It is always the same, clients cannot tell, and NBD's state is not touched. |

Other hosts must use TLS, so this covers them all. There are only three such bytes before a reply must come. My first design
stopped reading from a doubted connection and spent a byte for each new client, and on paper a tool that opens 16 connections
would have been hung up on. Now only a whole write is withheld, so each answered probe leads to a reply, and a new client waits up
to a second for a probe that is under way. A connection is given up only if three probes in a row took longer than that.
The cost to a live client was not measured.

## What we got wrong
- **Waiting 500 ms for an unknown name** was meant to cover a disk created a moment ago. It did nothing for a
  listing, which came back empty in a loaded test run. A client's first such question now waits for an empty
  event to be ordered. One is under way at a time, however many clients ask.
- **We expected that watching sockets for room all the time would cost a wake-up for each reply.** It cost
  0.09 turns a read at depth 1 (2.78 against 2.69) and nothing at depth 64: the next request usually comes with it.
  We still watch only while a socket is full.
- **A test expected a trimmed range to be a hole at once.** Block status never writes, so while the third holder
  lags it may say "data", which the protocol allows. The test now checks at every look that data is never a hole.

## Restarts
A restart costs QEMU 1.005 s after SIGTERM and 1.010 s after SIGKILL (the longest of three each). All but a few
milliseconds of that is QEMU, which tries once at once and again a second later. Keeping the listening socket open
across the restart, as systemd can, should remove it; that is not built.

`NO_HOLE` zeroing really writes zeroes. Treating it as a trim would be faster, but the flag is a client's way to
say that it does not want that.

## Bounds and late writes in detail

A request stays in its socket until there is memory for it, so no client can make a gateway run out of memory.

| Bound | |
| --- | --- |
| 16 MiB for a connection, 64 MiB for a disk, 256 MiB for a worker | each may be passed by one request |
| 128 MiB for a worker, and 256 KiB and one request for each node | for writes that two replicas have acknowledged, while they wait for a slow third |
| 2 MiB for each open disk | its own, however many of its neighbours are stalled |
| 256 requests or 4 MiB for a disk | in each turn of its worker, however many connections it has, so a flood delays its neighbours little |
| 5 seconds | if a worker has run out, it hangs up on clients that have kept it waiting this long for a write's data, or to read a reply. It does so too if such connections hold all of a disk's memory, and another waits for some |
| 2 minutes | for a client over TCP whose host does not answer, or takes no more of a reply. The connection then counts as broken |
| 10 seconds, 4,096 at once | for handshakes; beyond that the oldest is dropped |

On SIGTERM a gateway stops listening, answers the requests that it has taken, and hangs up. It gives
that three seconds, of which a client has two to read its last replies, and its host keeps the disks for their clients' return. It never answers "shutting down", because clients replay requests after a hang-up but not after
an error.

A connection that its client has given up may still deliver writes, from its socket, the network or a proxy, and
nothing tells the gateway which connection that is. So **the gateway hangs up on a connection that writes bytes which another
has written, or a newer one has read, since it was opened.** A block status counts as a read. It drops that write, and first gives the earlier requests a quarter of a second to be answered. A client that is still there
reconnects and sends the write again. A late write therefore never lands on newer data, over any transport.
What an ended connection has left unread is dropped if a newer one is open and has yet to write. The rule counts from a connection's opening, so a client that sends requests before the gateway has answered its handshake gets the disk read-only.

After a snapshot, a connection that has ended writes nothing more, even what it had sent. Neither does one over TCP or through a proxy, if a newer connection has been opened beside it or its gateway was
cut off during the snapshot; nor any other, if both are so. The same goes for one over TCP or through a proxy whose gateway was cut off during a migration of the disk. The gateway hangs up at its next write.

A client with one connection, such as QEMU, meets this rule only while its dead connection still delivers.
Writers are not offered several connections (`CAN_MULTI_CONN`), so `nbdcopy` writes on one, and Linux's driver must be given one.
Several still work if each keeps to its own part of the disk. Of two that keep overwriting the same bytes, one always gets on, and the other may be hung up on for as long as that lasts.

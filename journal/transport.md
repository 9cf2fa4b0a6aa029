# The transport

Every guest write crosses three links with TLS on, and every reboot breaks thousands of links. So the transport has two
jobs: cost little for each operation, and never be the reason that a node which is back still looks gone.

All figures are from one 32-core virtual machine that was busy with other work. Ranges are over three runs.

## No hand-offs

The usual shape is an async task for each connection, with channels to the core. We did not build it, because the link
benchmark (`runtime/net/examples/echo.rs`) shows what waking another CPU costs here: one 4 KiB round trip at a time runs
at 99,000 to 100,000 a second with both threads on one core, and at 16,000 (one run) when they sit on two. Each further
hand-off would cost about as much again. So each thread owns its links, inside its own loop, and no frame changes threads.
The price is a connection for each pair of gateway worker and node.

Frames are only queued during a turn of the loop, and each link gets one write at its end. Nothing ever waits for a batch
to fill; batches grow by themselves when the thread is busy. With both ends sharing one core:

| Frames | In flight | Round trips a second |
| --- | --- | --- |
| 64 B | 1 | 119,000 to 121,000 |
| 64 B | 32 | 1,898,000 to 1,930,000 |
| 4 KiB | 1 | 99,000 to 100,000 |
| 4 KiB | 8 | 338,000 to 342,000 |
| 4 KiB | 32 | 390,000 to 393,000 |
| 1 MiB | 4 | 1,220 to 1,290 |

## Which TLS interface

Nanoseconds to encrypt a batch, decrypt it and copy it out, in memory (the median of three runs):

| Batch | rustls, buffered | rustls, unbuffered | our own records, ring | our own records, aws-lc |
| --- | --- | --- | --- | --- |
| 64 B | 485 | 431 | 177 | 192 |
| one 4 KiB write | 1,611 | 1,432 | 1,109 | 858 |
| eight | 12,121 | 10,201 | 7,457 | 5,669 |
| 256 KiB | 111,596 | 73,428 | 59,987 | 42,734 |

We chose the unbuffered interface. It saves a tenth on small batches and a third on large ones, and it lets all of a
thread's links share one read buffer, so an idle link holds no buffer at all. We had expected it to be free of copies. It
is not: it still copies each record once in each direction, which is the gap to the next column.

The last two columns are the bare cipher, working in place, as a record layer of our own would. That would save 0.3 µs of
the 10 µs that a lone write's round trip costs, and we would own nonces and key updates. It is not worth that. aws-lc's
cipher is a quarter faster than ring's on this CPU and brings post-quantum key exchange, but the probe that used it took
two CPU-minutes to build. It is the first thing to try if large transfers become bound by TLS.

## A handshake took 4 ms

We guessed 0.3 ms and measured 4.2 ms, for both ends together. A gateway worker dials from its own loop, so meeting 600
nodes would have stalled its disks for about a second. The profile showed P-384 arithmetic: the certificate library's
default key is on that curve, and so is the first key exchange that rustls offers with ring. P-256 keys brought it to
1.5 ms, and putting X25519 first to 0.4 to 0.5 ms. Issuing a credential fell from 1,280 µs to about 70.

## Not waiting for TCP

TCP doubles its wait after each lost packet, so a connection can stay silent for nearly as long again after a partition
has healed. A link whose bytes go unacknowledged for 1.5 s is therefore given up (`TCP_USER_TIMEOUT`), and a dial is given
400 ms. With a packet filter dropping everything, one run each:

| Cut for | A plain connection is silent for | A link is silent for |
| --- | --- | --- |
| 0.7 s | 0.85 s | 1.47 s |
| 1.5 s | 1.67 s | 1.75 s |
| 3.5 s | 6.73 s | 3.53 s |
| 7 s | 13.4 s | 7.37 s |
| 15 s | 26.7 s | 15.2 s |
| 30 s | 53.8 s | 30.4 s |

A cut shorter than the limit is still at the mercy of TCP's timer, as the first row shows. A lower limit would shorten
that, but would also cut links to a node that is merely slow to read. Guests do not wait for either: they use the other
two holders. The 400 ms also means that Paddock does not work across a round trip that long.

## A hang-up does not mean that a node has stopped

R3 lets a seat vouch for the disk of another that it saw stop. At first any closed or reset link counted as seeing that.
But the timeout above makes live nodes reset links: after a partition, the side that gave up answers the other's next
packet with a reset. Revoking an old key closes links too. A seat could then vouch for a mark that the other had long
passed. We found this by reading, not by a failing test. Now a hang-up only starts a fresh dial, 2 ms later, and only a
*refused* dial counts. A firewall that rejects instead of dropping would still fool it.

## What an idle node costs

With 120 nodes idle for 20 s, the median node used 0.06% of a core and 15 MiB, of which 2 MiB was its own and the rest the
shared program. The busiest used 1.1% and 18 MiB. The data thread woke once in ten seconds. A renewed lease is a shared
number, and wakes that thread only if the last one had run out.

## A store that hangs

Heartbeats have their own thread so that load cannot silence them, which means that a hung disk would not silence them
either. They stop when the device has completed nothing, or the data thread has been in one turn, for a whole lease. With a
3 s lease and one node's writes held up by `strace`, a guest's 64 MiB write took 0.18 s, the node was Away after 6.4 s, and
it was Up again a second after its writes were let go. We checked this by hand; no test repeats it.

# What the fixes for correctness cost

Each file in [bugs/](bugs/README.md) has the cost of its own fix, and the README lists [the new waits](../README.md#waits-that-are-the-price-of-a-right-answer).
This is what they cost together.

## Speed

cdf07e0 against 25426621, in turn and three times each, on an idle machine with 32 cores. The cluster was `paddock dev up` with six nodes in memory, and the load
`paddock verify --duration 8s --span 128M --skew 0` on four disks. That load checks every answer, so these are not the peaks of [speed.md](../docs/speed.md).

| Median, and range | Before | After |
| --- | --- | --- |
| 4 KiB writes a second, at depth 32 | 105,000 (105,000 to 112,000) | 103,000 (100,000 to 109,000) |
| 4 KiB reads a second, beside 5% writes | 139,000 (138,000 to 151,000) | 141,000 (132,000 to 143,000) |
| 1 MiB writes a second, at depth 4 | 1,130 (1,090 to 1,130) | 1,140 (1,110 to 1,190) |
| Longest stall while a zone is stopped and started, at 2,000 operations a second | 5.9 ms (5.8 to 6.2) | 5.5 ms (4.5 to 10.0) |
| CPU for all four, the load's included | 302 s (298 to 304) | 316 s (311 to 318) |

Only the CPU, 5% more, is outside the noise. Real drives, where all I/O is now direct, and the time to serve again after a blackout were not measured.

The fixes since ef3fbdf6 have not been measured. Those that may cost speed are the order of answers over vhost-user-blk, one more round trip and commit for each step of a coalesce,
one request for each connection to the API, and a round trip to the voters before the first read after an attach.

## Formats

Nothing has been released, so nothing is migrated. The store has format 2 and the event log format 3, and earlier ones are refused. Nodes need new credentials, which carry the key
of the digests. Events, the state, heartbeats, tokens and the messages between gateways and replicas all have new encodings.

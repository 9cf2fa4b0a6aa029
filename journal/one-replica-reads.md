# Quorum reads against reads from one replica

A read asks two holders (R6). But the gateway is its disk's only writer, so it can know which version of a block a write
quorum has: it wrote it, or has read it from a quorum before. The prototype remembers those versions, asks one holder, and
takes the answer if it matches. Otherwise it goes on to a quorum. Commit `c329357` adds it, and `47c2865` is the last that has
it: set `PADDOCK_READ_ONE=1`, for the daemon or for the simulator.

## It is wrong

With it, 12 of 3,000 simulated seeds break promise 2. Without it, none of those seeds does. In the one that we traced, the
disk was taken over and written, and a client from before the takeover then read the older data.

The second holder is not only there for its stamp. It is how a gateway learns that it has been fenced. A new generation
needs two holders, so the third may know nothing of it, and has exactly the version that the old gateway remembers. Two
holders always include one that knows. To do without that, a takeover must wait for all three, which stalls it whenever
one is away, or for the old gateway's lease to end, which trusts a clock.

A thirteenth seed failed the audit of durability (promises 1 and 4). The prototype changes no write, and we did not find the cause.

## It gains little

Measured as for [io_uring](io-uring-sockets.md), three runs:

| | quorum | one replica |
| --- | --- | --- |
| skewed and mixed: thousand a second | 109, 111, 117 | 118, 119, 123 |
| its CPU each, µs | 99, 103, 107 | 96, 99, 99 |
| 4 KiB reads: thousand a second | 363, 368, 375 | 360, 376, 390 |
| their CPU each, µs | 36, 37, 37 | 35, 36, 37 |
| a lone read, p50, µs | 232, 268, 272 | 249, 276, 289 |
| reboot wave: longest stall, ms | 12.8, 14.5, 18.8 | 12.0, 13.1, 29.8 |
| reboot wave: p99.9, ms | 7.9, 8.4, 11.0 | 6.9, 7.4, 8.1 |

Each run attaches anew and starts with no memory, so the uniform rows understate it, and the lone reads hardly used it at
all. The skewed row is the fair one: 7%, for 24 bytes of gateway memory for every block. Quorum reads stay.

## A second look, at 48 drives

With more drives a message costs more, so we tried again, [with the method of the short path](short-path.md). There is also a safe form, in which no answer depends on a clock.
One holder that is known to have every write gives the data. A second only *confirms*, by answering any request that was sent after the read arrived, so one request serves a whole batch and needs no look-up.

[The model](../tools/model/src/cheap_reads.rs) finds no old data with that form in 300,000 runs. It finds some without the second holder, with a confirmation that was asked for earlier, and if a holder is trusted without a comparison or beyond its link's end. It has no epochs or stand-ins.

Commit c8f04015 has the cost of both forms, and is safe in neither. For the confirmed one it sends the messages, but waits for no confirmation and keeps no record of trust. So the real one would gain less.

| ÷ quorum reads | One replica | Confirmed, at best |
| --- | --- | --- |
| 4 KiB reads: the rate | 1.44 (1.14-1.56) | 1.19 (1.06-1.44) |
| their CPU | 0.70 (0.65-0.85) | 0.85 (0.72-0.94) |
| the skewed load: the rate | 1.04 (0.97-1.15) | 1.04 (0.96-1.20) |
| its CPU | 0.96 (0.84-1.05) | 0.98 (0.80-1.03) |

**Quorum reads stay.** The safe form gains 2% on mixed traffic at best, and less among thousands of drives, where a batch seldom has two requests for one drive. It would add a comparison of digests for each slot, and six ways for trust to end.

# What guests waited for during a wave

With stand-ins, a wave among 30 nodes stalled guests for 88 to 229 ms, against 11 to 38 before. [The first cause](stand-ins.md#writes-made-the-first-pass-break-its-pace) left 70 to 210.

## How the others were found

The load logged each operation that took over 4 ms, and each worker logged what its oldest request waited for after 8 ms. Those lines, the epochs and the samples of `perf` went into one timeline.
`perf record -e sched:sched_switch --filter prev_state==2 -g` showed where threads slept in the kernel.

| Cause | Evidence | Cure |
| --- | --- | --- |
| Linux grows a process's table of descriptors at 64, 128 and 256, and then waits for an RCU grace period. A wave makes all nodes pass such a size together. | In one wave, drives' threads slept 21 times in `expand_files`, and the ports' threads 14 times. | The table is grown before any thread starts. |
| One epoch made 24 drives dial 18 others each. A TLS handshake costs each end about a millisecond here. | For 0.3 s after `begin`, the ports' threads took over a core, mostly for signatures. | A drive dials one source each 20 ms. A worker dials one returning drive each 100 ms. |
| Each new link hastened a heartbeat to eight voters. That also used up the allowance which reads need after a handover. | The liveness threads took eight times their usual share. | Resyncs share one heartbeat each 100 ms. |
| A limping host answers hundreds of requests late at once. Each raised the hedge delay by a seventh, up to its limit of 40 ms. | On five hosts, reads waited 50 ms once a second, and had not asked the third replica. | Requests that were late together count once. |
| The other 10 ms: a read put off asking a drive that was `CatchingUp`, even in a slot that it had filled. | The same. | That is decided for each slot. |
| Each write that a first pass refused became a hint, and each hint another walk of the slot. | From reading the code. | A first pass gets no hints. |

Two of these had been ruled out [before](stand-ins.md#looking-for-the-stalls-after-begin-and-after-the-restart): the table of descriptors, and the limit on heartbeats.

## Runs

`paddock-bench maintenance --failures --losses-apart 0s --loop --drive-size 2G --disk-size 64M --away 6s --rate 19000` ran on 32 idle cores, with that logging and without LTO. The two rows of a pair ran in turn. No run had an error.

| | Longest stall, ms | p99.9, ms | The same in calm | The cores waited for their host, s |
| --- | --- | --- | --- | --- |
| only the first cure | 212; 103; 69 | 180; 53; 43 | 12.5; 5.8; 6.0 | 41; 6; 9 |
| all of the table's, but for the workers' dials | 88; 29; 52 | 46; 15; 24 | 7.9; 6.4; 6.0 | 30; 4; 4 |

# Readiness sockets against io_uring

Over half of a read's CPU time is in the kernel, so fewer system calls looked like the largest gain to be had. We built
it: one standing receive for each link into shared buffers, all of a turn's sends in one call, and the loop asleep in
the ring, with deferred task work. Guests' sockets stayed with epoll, which the ring watched. Commit `ba5e8b5` adds it, and
`47c2865` is the last that has it: set `PADDOCK_RING=1`.

One build, one data thread a node, on a 32-core machine where at most a linker ran besides. Three runs of 1.5 s:

| | readiness | io_uring |
| --- | --- | --- |
| skewed and mixed: thousand a second | 109, 111, 117 | 110, 115, 117 |
| its CPU each, µs | 99, 103, 107 | 103, 104, 107 |
| 4 KiB reads: thousand a second | 363, 368, 375 | 336, 337, 345 |
| their CPU each, µs | 36, 37, 37 | 39, 40, 41 |
| 4 KiB writes: thousand a second | 121, 123, 123 | 115, 117, 125 |
| their CPU each, µs | 80, 82, 83 | 85, 90, 91 |
| a lone read, p50, µs | 232, 268, 272 | 241, 247, 251 |
| reboot wave: longest stall, ms | 12.8, 14.5, 18.8 | 11.4, 12.3, 17.2 |
| reboot wave: p99.9, ms | 7.9, 8.4, 11.0 | 6.9, 7.3, 7.5 |

The wave is `bench wave --quick --scenarios stop,kill,pause --away 2s --rate 5000`, and each figure is a run's worst
scenario. The variants ran at the same time, on seven cores each.

Readiness stays. The ring costs 8 to 9% more CPU on small operations, and the stalls overlap. Its p99.9 was lower in all
three runs, which would count for more if the prototype of [one-replica reads](one-replica-reads.md), on epoll, had not
shown the same (6.9 to 8.1). Longer waves would settle that. The ring also needs `unsafe`, a second path for where it is
forbidden, and a way to move a link between threads, which the prototype lacks.

We guessed wrong about what the kernel's time was. Entering it is under 1% of the profile. The rest is TCP, copying, and
waking other CPUs, and the ring does all of that too.

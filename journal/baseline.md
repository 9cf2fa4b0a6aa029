**Superseded by [the benchmarks](../docs/benchmarks.md).** These figures are of the first whole version.

# The baseline

The tag `baseline` is commit `f148a8fcdca3f2ca168e17f13872b6995fa5bfc4`, the first whole version: the five scenarios in
[`lifecycle.rs`](../cli/tests/cluster/lifecycle.rs) passed on it. Here are its first figures, beside those of the later
commit `63e82cd`. To repeat them, install fio and run this in a checkout of each:

    cargo build --release --bin paddock
    target/release/paddock bench compare --quick

The two ran in turn, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else: 6 nodes on tmpfs,
8 disks of 128 MiB, 2 s a job. Each cell is the median and the range. Where the ranges overlap, we call it noise.

| 4 KiB random unless said | `baseline` | `63e82cd` | Change |
| --- | --- | --- | --- |
| write at depth 1, p50, µs | 285 (272-313) | 272 (268-276) | noise |
| write at depth 1, p99, µs | 594 (569-733) | 489 (465-586) | noise |
| read at depth 1, p50, µs | 276 (251-285) | 253 (247-255) | noise |
| read at depth 1, p99, µs | 461 (416-766) | 412 (412-432) | noise |
| thousand writes a second | 119 (103-123) | 143 (120-146) | noise |
| thousand reads a second | 385 (313-389) | 411 (234-418) | noise |
| 70% reads, thousand a second | 218 (181-226) | 238 (125-242) | noise |
| thousand reads a second, one disk | 86 (83-96) | 105 (86-111) | noise |
| 1 MiB writes a second | 975 (822-1,306) | 1,442 (1,418-1,556) | 48% better |
| 1 MiB reads a second | 3,073 (2,670-3,648) | 5,023 (4,463-5,457) | 63% better |
| CPU for a write, µs | 86 (84-98) | 95 (94-108) | noise, but **worse** in each pair |
| CPU for a read, µs | 36 (35-39) | 38 (35-48) | noise |
| CPU at 70% reads, µs | 57 (56-66) | 67 (65-90) | noise, but **worse** in each pair |
| CPU for a 1 MiB write, ms | 8.5 (7.0-9.9) | 10.7 (9.9-10.9) | noise, but **worse** in each pair |
| CPU for a 1 MiB read, ms | 2.8 (2.2-2.9) | 2.6 (2.5-2.9) | noise |

Of these, only large transfers are clearly faster. Small writes were faster in each pair of runs, by 16 to 23%, but the
ranges overlap. Writes probably cost more CPU than they did: the medians are up by 10% for small ones and 25% for large.

## How far to trust it

- **The first pair was disturbed.** The virtual CPUs waited for their host for 8 s in the baseline's run and 30 s in the
  later commit's, against under 0.3 s in the other four. Both runs are counted, and they widen the ranges.
- **Each commit ran its own copy of the benchmark.** The later one has one more job, left out here, and makes fio log
  its rate.
- **The build and the disks differ from those in [Speed](runs-for-speed.md)**, so do not compare across the two tables.

# Tuning the hot path: mostly wrong guesses

The first profile was flat. For a write, the largest items were tmpfs finding and copying pages (16%), the allocator (8%),
our own copies (8%) and waking CPUs (11%); the cipher was 4%. We tried the usual remedies on a quiet 32-core AMD EPYC
machine: 6 nodes with one data thread each, 8 disks of 256 MiB, three runs of 1.5 s. Each cell is thousands a second, then
CPU µs for each operation.

| | 4 KiB writes | 4 KiB reads | skewed and mixed |
| --- | --- | --- | --- |
| *First series* | | | |
| before tuning (shortly after `baseline`) | 105-117; 85-92 | 313-348; 39-41 | 101-110; 104-112 |
| mimalloc | 113-116; 95-98 | 300-332; 41-44 | 99-113; 107-118 |
| mimalloc, fat LTO, one codegen unit | 112-117; 95 | 333-380; 36-40 | 94-109; 108-122 |
| mimalloc, aws-lc for ring | 104-112; 100-103 | 308-326; 41-44 | |
| *Second series* | | | |
| as kept: the system's allocator, and the ledger | 121-123; 80-83 | 363-375; 36-37 | 109-117; 99-107 |
| the same with mimalloc | 106-119; 94-101 | 303-310; 42-43 | 89-97; 120-129 |

- **mimalloc lost, by 16 to 22% of CPU.** We were sure of it: on our own machine, an Intel, it cut the allocator's share of the
  profile from 8% to 3%. We do not know why it loses on the other. A share of a profile is not a measurement.
- **aws-lc gained nothing**, not even on 1 MiB transfers (881-979 writes a second against 893-1,045), although its bare
  cipher is a quarter faster. It does build with gcc alone.
- **Fat LTO** gained about 9% on reads and nothing on writes, and took the build from 101 s to 237 s. It is not the default.
- **The ledger stayed** (it is now called `Numbered`). Looking up requests in trees was about a sixth of a gateway worker's time. Ids rise and most
  requests end soon, so the recent ones now lie in a queue. The series differ in more than this, so the 6 to 8% of CPU saved
  between their first rows is the most that it can claim.
- **Fewer gateway workers** are the largest lever on CPU, because each wake-up then carries more. Reads cost 50-52 µs with
  eight, 31-33 with four and 26-28 with two, and peak at 293-344, 259-273 and 169-181 thousand (first series, up to four
  data threads). The default stays at eight, since the tail in a reboot wave comes first and was not measured with fewer.

Our own machine was useless for all this: two runs of one build, side by side on pinned cores, differed by 30%.

## A second look

- **Other allocators lost too.** One run each, preloaded, on the AMD machine. CPU µs for a 4 KiB write, a 4 KiB read and a
  skewed operation: glibc 97, 39, 111; jemalloc 102, 43, 114; tcmalloc 116, 41, 139.
- **glibc now keeps what it has freed**, while guests are being served. Giving it back and faulting it in again was 8% of the
  profile of 1 MiB writes. In that same series they took 9.1 ms of CPU instead of 9.9, and small operations gained nothing.
- **Nothing is asked needlessly at peak.** The nodes counted 2.00 to 2.02 requests for each read, and 2.33 to 2.39 for each
  skewed operation, where 2.3 are needed. A write made 3.00, but 2.83 in one run on a starved host, where a slow holder's
  share was dropped.
- [Wake-ups](wake-ups.md) have an entry of their own.

Not examined: what dropped shares then cost in repair, and waiting for hot blocks.

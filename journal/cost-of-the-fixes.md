**Superseded in part by [one durable write for a commit](one-write-for-a-commit.md).** An encrypted store no longer waits for the seal whose cost is measured here.

# What the fixes of the data path cost

Four fixes touch every request: a commit is answered only once it is sealed, a gateway remembers what it saw acknowledged, a read stays under a checksum, and long requests are cut between blocks.
They were timed together, and not one by one.

## Method

81fcd6f6 and a48a57de ran in turn, three times each, on an otherwise idle machine with 32 cores of an AMD EPYC. Both were release builds without LTO.

    paddock-bench compare --system paddock --runs 1 --duration 2s --disk-size 64M --jobs write-latency,read-latency,write-peak,read-peak,write-stream,read-stream
    paddock-bench compare --system paddock --runs 1 --duration 2s --disk-size 32M --dir /var/tmp --jobs write-latency,write-peak

## Every run

| Stores | Figure | Before | After |
| --- | --- | --- | --- |
| on a virtual disk | A lone write's median, µs | 856, 848, 938 | 1,368, 1,434, 1,466 |
| | Flushes for each lone write | 3.8, 4.7, 4.2 | 7.7, 7.2, 7.9 |
| | KiB written for each lone write | 56, 61, 57 | 95, 95, 98 |
| | Peak of small writes, a second | 26,019, 28,889, 26,252 | 26,768, 24,642, 26,668 |
| in memory | A lone write's median, µs | 173, 173, 161 | 173, 155, 177 |
| | A lone read's median, µs | 181, 159, 144 | 167, 155, 159 |
| | Peak of small writes, a second | 89,872, 94,769, 96,358 | 96,036, 87,640, 82,421 |
| | Their p99, ms | 11.5, 8.5, 9.4 | 12.4, 14.1, 15.4 |
| | Peak of small reads, a second | 235,620, 277,612, 250,655 | 253,610, 272,640, 239,765 |
| | Writes of 1 MiB, a second | 1,173, 1,312, 1,206 | 1,292, 1,130, 1,330 |
| | Reads of 1 MiB, a second | 3,117, 3,595, 3,095 | 3,340, 3,376, 3,475 |

A lone write on a drive that must flush takes two thirds longer, and writes two thirds more. The doubled flushes point to the seal.
At the peak in memory, the p99 of writes is half as long again, and their rate may be a tenth lower. The other ranges overlap.

## With the check that a store is still in its place

db027d3a also asks twice where a store's file is, in each turn that commits. It ran in turn with 81fcd6f6 in the same way, on another such machine.

| Stores | Figure | Before | After |
| --- | --- | --- | --- |
| on a virtual disk | A lone write's median, µs | 946, 905, 995 | 1,581, 1,532, 1,516 |
| | Peak of small writes, a second | 24,658, 26,490, 23,321 | 22,228, 24,151, 22,712 |
| in memory | A lone write's median, µs | 177, 210, 181 | 220, 212, 214 |
| | Peak of small writes, a second | 91,478, 93,608, 86,982 | 86,727, 82,928, 84,499 |

All five fixes together cost about 8% of the peak of small writes.

## With recorded attachments, earlier checksums and logged floors

c0adb98d records an attachment in a store before its first write, takes a write's checksum as it arrives, and logs lost blocks' floors. It ran in turn with 3bfb29a2 in the same way, with stores in memory.

| Figure | Before | After |
| --- | --- | --- |
| A lone write's median, µs | 214, 241, 226 | 196, 200, 224 |
| A lone read's median, µs | 171, 212, 194 | 177, 194, 189 |
| Peak of small writes, a second | 79,015, 73,701, 82,652 | 67,437, 76,725, 79,268 |
| Peak of small reads, a second | 224,071, 225,996, 252,193 | 227,897, 229,540, 224,295 |
| Writes of 1 MiB, a second | 1,046, 1,265, 1,157 | 1,187, 1,142, 1,141 |

All ranges overlap. The median peak of small writes is 3% lower. These runs do not time an attachment's first write, or an epoch.

## With checksums in a connection's buffers

7b878f4e ran in turn with its parent in the same way.

| Figure | Before | After |
| --- | --- | --- |
| A lone write's median, µs | 202, 191, 230, 214 | 222, 191, 204, 226 |
| A lone read's median, µs | 144, 157, 169, 181 | 189, 202, 171, 202 |
| Peak of small writes, a second | 80,952, 86,299, 80,598, 74,901 | 77,520, 78,464, 79,344, 77,734 |
| Peak of small reads, a second | 237,482, 254,196, 239,063, 217,766 | 235,329, 242,726, 249,112, 237,802 |
| Writes of 1 MiB, a second | 1,200, 1,227, 1,159, 1,167 | 1,337, 1,303, 1,214, 1,389 |
| Reads of 1 MiB, a second | 2,969, 3,103, 2,852, 2,862 | 3,238, 3,290, 3,298, 2,848 |

All ranges overlap. A lone read's median is a fifth higher, although its reply never waits and so is not hashed again. That was not traced.

## With sealed event logs and awaited heartbeats

15973b88 also syncs each write of a voter's log twice, and awaits the drives' heartbeats before a seal. It ran in turn with f308db97. The commands were timed from a shell, on three nodes with a virtual disk.

| Figure | Before | After |
| --- | --- | --- |
| A lone write's median, µs | 191, 200, 208 | 196, 206, 196 |
| A lone read's median, µs | 157, 185, 177 | 181, 167, 181 |
| Peak of small writes, a second | 85,256, 80,765, 78,875 | 77,918, 80,961, 82,412 |
| Peak of small reads, a second | 241,838, 245,596, 254,626 | 245,611, 240,285, 250,341 |
| Writes of 1 MiB, a second | 1,282, 1,241, 1,325 | 1,317, 1,282, 1,157 |
| `disk label`, mean of 100, ms | 21.6, 21.0, 18.3 | 22.3, 22.9, 22.4 |
| `disk snapshot` under 200 writes a second, mean of 20, ms | 27.7, 26.3, 24.4 | 27.8, 26.6, 25.8 |

Only the ranges of `disk label` do not overlap: it takes about 1.4 ms longer.

[The benchmarks](../docs/benchmarks.md) were not run again, so their figures for writes are from before these fixes.

## With a trace of each disk's last writes

d815af65 ran in turn with 61990452. The host kept the processors waiting, so these runs could hide a large cost.

| Figure | Before | After |
| --- | --- | --- |
| A lone write's median, µs | 237, 971, 1,597 | 249, 1,384, 226 |
| A lone read's median, µs | 204, 684, 1,004 | 309, 815, 249 |
| Peak of small writes, a second | 76,321, 18,559, 60,911 | 19,363, 73,300, 72,953 |
| Peak of small reads, a second | 218,350, 27,274, 116,269 | 23,445, 29,209, 216,580 |
| Writes of 1 MiB, a second | 1,057, 432, 1,047 | 453, 459, 1,178 |

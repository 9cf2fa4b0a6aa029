# Why does a list of all disks take seconds?

Among 200,000 disks on three nodes of a busy machine, `disk list` took 3.3 s, and 2.5 s with `--json`. The goal is 1 s. The answer has 118 MB, and each step waited for the last: the node described every disk and encoded them, and then the client parsed them and laid out a table.

| Finding | Change |
| --- | --- |
| The client asked one more node every 150 ms until an answer was whole. With used bytes, each of those nodes questions every drive, so a slow list made itself slower. We found that by reading. | A node sends its answer's head at once. The client then asks no other for five seconds. |
| The node needed 1.1 to 1.4 s on one thread. | Four threads encode parts, and each is sent when it is done. |
| The table's library took about 0.8 s, mostly in the allocator. | Twelve lines pad the columns. |
| The count of used bytes asked 16 nodes at a time. | It asks 128. Not measured. |

The changes were not timed apart. [The benchmarks](earlier-benchmarks.md#the-catalogue) have their sum.

Pages were rejected, since a disk that is renamed between two of them can be missed. Leaving out fields that have their defaults would shrink the answer most, but scripts read them.

We also meant to replace the [slow encoding of the state](format-4.md#numbered-fields). Voters compact at different times and no guest waits for that, so it stays.

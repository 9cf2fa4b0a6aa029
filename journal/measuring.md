# Measuring

The main figure is the longest stall during a fault, and a measure that can hide a stall or miss a wrong byte is worse
than none. So the load and its checker were built before there was a cluster, against qemu-nbd, nbdkit and Ceph.

## Why not fio alone

fio waits for an answer before it sends more. In a stall it sends nothing, so a stall of 27 s is 16 slow samples a disk
among thousands of quick ones. Our load keeps a schedule and counts from when each operation was due. On Ceph with one
zone paused for 30 s, that makes even the *median* 8.6 s. fio also cannot judge a read that races with a write, or one
that follows a write of unknown outcome, and those are the reads that promises 2 and 6 are about. We keep fio for peak
rates, where anyone should be able to repeat the job.

## The checker

The options were a general linearizability search over a recorded history, or a check made as each answer arrives.
A search needs the whole history in memory and is exponential at worst, and we wanted every benchmark checked, not only
the tests. It is not needed: when every write is unique, a register's history is legal exactly when no two writes, each
taken together with its reads, both precede each other (Gibbons and Korach, 1997). That takes three moments for each
write that a read may still return, and a settled run of sectors needs only its write's number.

The shortcut is tested against the definition. On 100,000 random histories of eight overlapping operations, the checker
and a brute-force search agree on every one. Five more tests put a lying proxy before qemu-nbd, and see a stale, a lost,
a torn, a misplaced and a corrupt write named as such.

Three cases needed a decision.

- **A write with no answer** may take effect at any later time in the textbook model. That would make promise 6
  untestable. Here it has taken effect by the time its connection is given up, or never does; the first read decides.
- **A replayed write** may take effect twice, around another write. The checker forgets what it had learnt about it.
- **Zeroes** do not say which write made them. When two candidates match, the checker accepts the read and learns nothing.

A wrong guess: that one kind of lie gives one kind of finding. The proxy that answers reads with zeroes also produced a
"lost write" in an honest read-back. A false zero had raced with a real zeroing, and was taken as proof of their order.
The verdict was right and the name was not, so after the first finding the names are only hints.

## The generator must not make the tail

It wakes by a timerfd, because epoll's timeout counts whole milliseconds, and it reports its own lateness. That report
showed a problem at once. Reading 4 KiB at 10,000 a second from nbdkit's null plugin, on four cores shared with four
busy loops (three runs of 3 s, on a machine that was busy otherwise too):

| The generator's thread | its lateness, p99.9 | measured p99 |
| --- | --- | --- |
| normal priority | 6.1-6.2 ms | 5.5-5.6 ms |
| nice -20 | 2.7-3.5 ms | 0.28-4.2 ms |
| real-time (FIFO) | 0.13-0.17 ms | 0.15-0.20 ms |

So we chose real-time priority, and that was wrong. On a real cluster it *made* a tail, which its lateness did not show:
see [the slowest requests](slowest-requests.md). The generator now runs at normal priority. Its lateness, about 1.4 ms
at p99.9 under half of the peak load, is part of every latency that we report.

One thread on one core made and checked 171,000 operations of 4 KiB a second against nbdkit, or 107,000 of the mixed
sizes (1.9 GiB/s). With 4 KiB, four fifths of its time was in the kernel.

## First figures for Ceph

Ceph 16.2.15, 6 OSDs in 3 zones on 6 cores of a busy machine, 8 disks of 64 MiB in memory, 1,000 operations a second,
one zone away for 30 s. One run; no error and no wrong answer.

| | calm | stopped | killed | paused | cut off | limping |
| --- | --- | --- | --- | --- | --- | --- |
| longest stall | 10 ms | 2.3 s | 4.4 s | 27.6 s | 26.7 s | 18.7 s |
| bytes copied for each byte missed | | 2.4 | 2.3 | 2.3 | 2.3 | 0 |
| back to three copies | | 14.5 s | 11.7 s | 8.5 s | 25.4 s | 0.8 s |

Two surprises. After a stop or a kill, the longest stall came when the OSDs *returned*, so a benchmark that ends with the
fault flatters. And the copying ratio was low: 140 MiB of a 512 MiB data set had been rewritten, so copying all of it
could not have cost more than 3.7. That ratio means something only when the missed blocks are few and far apart, which
is why there is a `scatter` scenario.

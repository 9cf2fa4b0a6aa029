# The soak

An hour of random faults should show what a one-minute scenario cannot: something that grows. Three things stood in the way.

## A restart hides a leak

The audit's random mix ends every process within minutes. So four nodes, in all three zones, and one gateway are spared
kills and stops. They still get every pause and partition, and see their peers die and return, which is where a
connection or a buffer would be forgotten. Only they are judged. The price is that the soak never kills a whole zone; the
scenarios do.

## The checker must not grow either

It keeps every request of a record in memory. A checker that forgets as it goes would have been a second checker to trust.
Instead the record is cut into chapters: after each storm the clients hold still on their open connections, everything is
read, and what was read is where the next chapter begins. The same checker judges each. The recorder is watched by the same
rule as the servers, and stayed at 232 to 239 MiB after the first third of a 14-minute run.

## What counts as growth

In a first run of four minutes every node's memory rose steadily, by about 2.7 MiB in each third. That looked like a leak
of 120 MiB an hour. It was not: in a run of 14 minutes one node's medians, minute by minute, were 22.8, 25.5, 27.3, 28.1, 28.4,
30.9, 33.5, 33.5, 34.3, 34.4, 34.5 and 34.5 MiB. A line fitted to the whole run would have failed it, and a bound on the
highest sample would have failed the gateway, which touched 89 MiB beside a median of 36. So the first third is left out,
and the medians of the other two are compared.

Disk use is the weakest of these measures. With snapshots coming and going, its medians were 782, 753 and 870 MiB in that run, close to what the
rule allows. So there is an exact check too: at the end all disks are removed, and every store must report no data.

To see that it finds a real leak, the servers were run with a `free` that did nothing one time in a hundred. In three
minutes the nodes went from about 30 to about 90 MiB, the gateway from 42 to 185, and the soak named all five.

## The hour

At `4799514`, on a real disk and six cores of a busy machine, it passed. These are the medians of its three thirds:

| | Memory, MiB | Descriptors |
| --- | --- | --- |
| the node that grew most in the last third | 29.9, 34.8, 36.6 | 88, 87, 87 |
| the node that grew least | 28.6, 34.1, 33.9 | 88, 89, 88 |
| the gateway | 20.6, 22.9, 25.3 | 93, 92, 93 |

Threads stayed level, and disk use was 778, 844 and 865 MiB. The gateway's memory is within the rule, but it rose by the same 2.3 MiB twice.
That could have been a slow leak; see below.

Four runs of under three minutes, at `0ac3705`, failed for growth, probably because buffers were still filling.

## Was it a leak?

No, but the next hour failed. At `961dbc7`, on a machine of its own, it had 208 storms and 11 million requests with no wrong
answer, and the gateway's medians were 22.6, 22.8 and 29.7 MiB. This time we also asked the allocator, every 5 s, what was in use.

| MiB, the least of each ten minutes | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| the gateway | 5.7 | 8.1 | 8.6 | 8.4 | 9.0 | 9.1 |
| a node | 5.6 | 8.8 | 10.4 | 11.5 | 12.4 | 12.8 |

So the gateway used 9 MiB, while for minutes on end it held 43 or 47. We had [told glibc](tuning.md) to keep up to 32 MiB spare for each
thread until no guest is served, and a gateway's guests never stop: one burst's memory stayed. It now keeps none for one second in 20.
In 14 minutes with that, its medians were 14.6, 17.2 and 17.6 MiB, and a burst of 29 was gone ten seconds later.

I had expected a map that grows with the epochs, and reading the gateway's and the links' found none. To find what does
grow, we cut the log, the record of epochs and the remembered outcomes to a few dozen entries, and ran heaptrack for eight
minutes. The gateway's least use was 7.0, 7.3 and 7.4 MiB in the thirds of the last six, nearly all of the rise in queues
that doubled at a new peak. A node's was 8.1, 7.8 and 7.9. So its rise above is probably its log and caches filling,
but eight minutes cannot rule out a megabyte or two an hour.

## The hour again

At `4c35fd8`, with that change, it passed: 197 storms and 9.8 million requests. The gateway's medians were 17.5, 19.8 and 20.1 MiB,
and the least that it used in each ten minutes was 5.5, 8.3, 8.6, 8.8, 8.9 and 8.9. The nodes have not quite come to rest in an hour:
from the second third to the last they grew by 0.3 to 3.1 MiB.

## The checker grew

At `b4d1093` a run of 15 minutes failed because the checker's own medians were 220, 247 and 309 MiB. Its number of Python objects stayed level, so we first suspected glibc, which
keeps spare memory for each of its 57 threads. Giving large buffers straight back lowered the total, but it still rose. The memory in use had risen too, from about 70 to 150 MiB in seven minutes.

The cause was the model of the disks that come and go. It stored a block of zeroes for every discarded block, up to 8 MiB for one discard, and snapshots and clones kept those alive.
All such blocks now share one object. With the same seed and the same limits the soak then passed, with 1.6 million requests and medians of 149, 154 and 158 MiB, of which about 42 were in use throughout.
The allocator's setting was not kept.

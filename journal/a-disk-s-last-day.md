# Where is a disk's last day kept?

The web page could not say why a VM had been slow. Its charts began when it was opened, a disk had no page, and its events were epochs' causes, such as "16 levellings opened".

## Options

The sizes are computed, for 200,000 disks on 2,500 gateways. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Leave it to Prometheus | That is 2.4 million series, and the page would still be empty without it. |
| At each gateway | The least memory, and a wave of the nodes cannot touch it. But a gateway takes no connection, so a question would wait for its next post. A crash of the hypervisor, after which people ask, would lose it. |
| In a file on each collector | It would outlast a blackout. But it writes to the system disks that hold the event log, and a collector that was away still needs the other's copy. |
| **In the collectors' memory, copied from the other after a gap** | 5 KiB for each active disk, or 15 MiB on each of about 128 nodes. |

A step holds sums, and the longest request. Each only grows within its step, so two collectors' steps are merged by taking the greater, however their posts overlapped. Eight leading bits of each keep the error under 1%.
A collector takes the difference of a gateway's totals, so a post that is missed loses nothing. The cluster's charts are the sum of one series for each shard.

Events carry no time, and a node knew only those epochs' times that it had seen. After a whole roll, no node knew the times of most of it. So a node now asks three others once, after it has started.

The events' words are made from the causes, whose text `paddock epochs` keeps. A cause names only three of many hosts, so a disk's page takes such an event for a possible cause.

## What we got wrong

- The first page explained a stall with the first four events near it, and three were the nodes' joining. Failures now come first.
- Each node that caught up ended a run of copying, so a return read as a list of the same line. We saw that only in a browser.

## What it costs

The overview's charts had a point each second, and percentiles. They now have one every ten seconds, with the mean and the longest request; the 99th percentile and the rate of copying are figures beside them.
A step in which no collector ran looks idle. Neither the memory nor the time of a question was measured at full size.

A tester then hung two of three nodes for three seconds, which is less than a lease, and so logs nothing. The page blamed the nodes' joining, two minutes earlier in the same step.
It now names only failures, and otherwise says that such a hang leaves no event. So it cannot explain that stall, unless stand-ins began and the operator sees them in the list.

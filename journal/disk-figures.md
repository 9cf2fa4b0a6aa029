# How does every disk's figure reach whoever asks?

## The problem

Only each gateway's busiest disks had a rate, and none had a stall or a time at its limits. So nobody could say why a VM had been slow, or bill by I/O. The target is 200,000 disks on 2,500 gateways, and a gateway accepts no connection from the cluster.

## Options

The figures in this table are computed, at 50 bytes for a disk. Only the first and the last were built.

| Option | Cost at the target | Verdict |
| --- | --- | --- |
| Each gateway's first ten in each order, in its heartbeats | Up to 40 entries in every heartbeat, to every voter | [Built before](bugs/top-and-status-miss-what-guests-feel.md), and removed. A quiet disk has no figures, and a project's own ten are not among them. |
| Every disk in every heartbeat | 10 MB a round for each voter, which status fetches whole | Heartbeats must stay small, since leases depend on them. |
| Posts to the voters | 156 handshakes a second for each | They are the nodes that must have time to spare. |
| Posts to any node, by a hash of the gateway | Almost none | Each `top` and each refresh of the web page would ask 1,000 nodes. |
| **64 shards of gateways, with two collectors each** | 20 handshakes a second for each collector; a question goes to at most 128 nodes | Chosen. |

Collectors follow from the state, so nothing is logged. A post has the whole ledger, so a new collector is complete after one. The two lie in different zones, and whoever asks takes the one that has heard more.
A collector sorts and cuts its own page, so `top` moves 128 short lists.

A worker counts in plain fields of the open disk, as it did before, and takes the ledger's lock once in two seconds. This adds a maximum and two sums to a request. That cost was not measured apart.

## What we had wrong

- The count of a window was dropped with the disk when its last client left, so a short job never showed. Closed disks now wait for the window's end.
- We first meant to put each disk's metrics on every metrics port. That port answers anybody, and `init` opens it, so tenants' names would have been public. They are in the admin API, and on that port only with `disk_metrics`.

## Limits

A gateway's restart begins the counts anew. A ledger has the 4,096 disks that were active last. The time that a request waits for memory, before it is admitted, is in no latency.

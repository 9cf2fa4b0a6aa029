# Counting what each disk uses

**The problem.** Nothing said how much space a disk or a snapshot takes. The answer is spread over the drives of the disk's slots, changes with every write,
and has 1.6 million parts in a cluster of 200,000 disks with seven snapshots each.

| Option | Verdict |
| --- | --- |
| Drives report in their heartbeats | No. Each of 12,000 drives has parts of about 3,000 layers, and the voters would take in all that whether or not anybody looks. |
| Figures in the replicated state | No. Every process would apply and hold them, and safety does not need them. |
| The attached gateway counts | No. It does not know whether a write took a new page, and a detached disk has no gateway. |
| Ask all three replicas, and divide by three | No. The figure would fall by a third while a zone is away. Taking the highest needs a figure for each slot and layer, from each replica. |
| Each drive decides by its own view whether it is the one to count a slot | No. Two views differ during every change of epoch, so a slot is counted twice or not at all. That is an eighth of a small disk. |
| **The node that is asked names one drive for each slot** | Built. The others were only reasoned. |

A store knows each object's number of pages already. So a drive adds those up when it is asked, 20,000 objects between two turns, and keeps no sums for each layer.
Such sums would have cost each write a lookup in a map, and memory.

The count is asked for with `usage=true`, and is not part of every answer about a disk. Drivers poll disks, and a node that has just fallen silent would cost each poll half a second.

## What can still be written

Free space divided by three is too high: writes fail when the first drive is full, and a zone that is larger than the others together cannot be used up.
So status takes the space in which three copies fit, and multiplies that by the free share of the fullest drive. The voters keep an absent drive's last heartbeat, so a reboot changes nothing.

## Measured

One run of a release build on a busy machine, with 10 nodes of 2 drives and 40,000 disks of one snapshot each. All but one were empty, so this does not time the drives' adding up.

| Command | Seconds |
| --- | --- |
| `disk list`; with `--json` | 0.86; 0.67 |
| `disk info` | 0.05 |
| `/v1/disk-metrics` | 0.21 |
| `status` | 0.40 |
| `audit`, with 40,158 entries; searching them | 0.17; 0.08 |

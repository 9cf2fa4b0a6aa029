# One broken link between two nodes made reads of new snapshots wait for ever

## How it showed

A trial of the core found it, on real processes. Two nodes could not reach each other, and both stayed `Up`. A snapshot succeeded. On another host, reads of it, of its clone, and of the disk after a roll-back
got no answer until the link was mended. `paddock wait` succeeded meanwhile. With two zones cut off from each other, 8 of 9 such reads hung. No answer was wrong.

## Cause

A reconciliation must hear every replica that is present. It falls to one node, which keeps it for as long as it is present itself, even if it cannot reach one of them.

## Fix

If a reconciliation has not ended after ten seconds, the other present replicas of the disk's first slot run it too, as *stand-ins*. One of the three is at neither end of a broken link. The advice of `DISKS_WAITING` now names the network between nodes.

It gives no wrong answer:

- A stand-in hears the same replicas, by the same rules, and its end is checked in the same way. A store shows it only what is durable.
- It writes nothing. Two nodes that repair at once could pick different data for the next stamp, if a copy rots between their reads. It tries such a block again each second, and so passes it only once the owner's repair is on a quorum.
  That is just what the owner does when it repeats a step.
- Coalesces, flattenings and inspections get no stand-in.

## Cost

A stand-in cannot see whether the owner makes progress. So a reconciliation that takes over ten seconds, which is about 1 GiB or a backlog, may read its blocks three times. Each gateway thread keeps to its 96 MiB a second,
and gives a stand-in only what its own reconciliations leave. This was not measured. The steps that wait for the broken link, up to 16 for each snapshot, stay in memory until it is mended or an epoch begins. No format or protocol changes.

## What remains

The reads still wait for the link, and `paddock wait` does not show it, in two cases. Mend the link, or stop one of the two nodes.

- The layer needs a write: a gateway has lied, or a replica is away and one of the other two lacks a block. To let a stand-in write, the log would have to hand the work over, which takes a new event.
- So many links are broken that none of the three nodes reaches every replica of the disk.

From reading, an inspection also waits for such a link.

## Test

`another_host_reads_a_new_snapshot_although_two_of_its_replicas_cannot_reach_each_other`, which fails without the fix, and `a_stand_in_neither_repairs_nor_passes_a_snapshot_whose_replicas_differ`, with a mutant.
`a_snapshot_that_needs_a_repair_is_reconciled_although_two_of_its_replicas_cannot_reach_each_other` is expected to fail.

On real processes the trial's reads were answered after ten seconds, with one link broken and with two zones apart. 2,000 fresh seeds had no failure, and nor had 1,318 with snapshots in which the stand-ins began at once.

## Attack

A trial ran eight loads of three minutes with a link broken throughout, and restarted or paused replicas just as the stand-ins began; no read of about 2,200 snapshots, or of their clones, was wrong.
The ten seconds are paid for each snapshot in turn, so the last of six could be read after 53 s, and they begin anew if the stand-in restarts.
The same link still holds up `disk snapshot` itself if the disk's gateway has died, since the background attachment has no stand-in, and neither status nor `wait` shows that.

## Later

Any replica may now [finish a reconciliation](../one-check.md), with its writes.

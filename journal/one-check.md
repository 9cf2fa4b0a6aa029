# One check for crashed disks and new snapshots

## The problem

Two mechanisms made replicas agree. The consistency check compared stamps, and restamped every block that differed. A reconciliation read all of a snapshot's new data from all replicas, at 96 MiB a second.
Each had its own way to do without an absent replica: [exclusions](exclusions.md), and replicas that were [left out](sealed-layers.md) and inspected later.
The second took about 1,150 lines, a request with which nodes compared checksums, and a case in `accept-loss`. Seed 581008652 hung in it: a read waited for the inspection of a replica that was too full ever to catch up.

## The decision

[Tags](tags.md) let versions stand for data, and a levelling takes an absent drive's seat. So both checks ask one question of every replica: is each block's highest version on a quorum?
That is the *survey*. The consistency check restamps what it finds, and a reconciliation copies it. After an honest gateway a reconciliation takes one round trip for each slot, and reads no block.

| Question | Chosen | Why |
| --- | --- | --- |
| Must all replicas be equal? | No. | Any quorum shows a highest version that is on a quorum. A replica that only lags needs no write. |
| Must a replica have caught up? | No. The old check waited for that. | A resync passes on only what some holder has, and every holder is heard. A drive that is too full to catch up would otherwise keep a migrated disk from its snapshots. |
| What of an old copy that is being filled? | It leaves out the objects that it has not compared. | Refusing the whole list was simpler, but a fill may wait for space for ever. |
| May the gateway's check copy, like a reconciler? | No, it restamps. | It may not write the stamps of sealed layers, and its write must survive epochs. |
| May several nodes reconcile? | Yes. | None draws a stamp. That ended [the wait for a broken link](bugs/one-link-stalls-new-snapshots.md). |
| A rate for reconciliations? | Deleted. | There is no data to pace. |

## What we missed at first

- **A disk's next host also reads its sealed layers.** A host could hide a write on one replica, have a snapshot taken, and pass the disk on before the reconciliation. The check looks only at the top layer, so the disk became clean.
  Making every read wait for the reconciliation would stall a moved VM whenever a replica hangs. Instead the disk stays unclean until then, and a read restamps a sealed version that too few replicas have.
- **A dirty bitmap from another host showed the whole disk.** That host finds the disk unclean, and a status cannot restamp, so it reported every block for which it had not heard all three replicas. A new gateway knows none of them as prompt.
  A status now waits for a replica until that counts as silent.

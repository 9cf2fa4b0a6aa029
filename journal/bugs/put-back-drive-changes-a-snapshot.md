# A drive that was put back brought other data into a reconciled snapshot

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

In a story. A gateway gave A other data than B and C, under one stamp. A's drive was replaced, and a snapshot was then reconciled. B's copy rotted, and A's old drive was put back.
A saved its copy for B's sake, and the snapshot read two ways. It was recorded as a cost of [an earlier fix](put-back-drive-beside-a-stale-replica.md#cost), and the record does not say who first saw it.

## Cause

The drive saved a block by its stamp alone, and no reconciliation had seen that drive.

## Fix

Before it empties the slot, the node sends each saved block of a sealed layer to the other trusted replicas, which compare it with their checksums. It drops a block that differs.
The first verdict decides, since the replicas of a reconciled layer agree. One that is left out is not asked. The request is the one that a reconciliation uses, so no encoding changes.

## What remains

The block is kept unchecked if neither replica has a checksum, because both were rebuilt from damaged copies. The drives and the log are then just as if the gateway had given all three replicas the old drive's data,
in which case that is the last good copy of an acknowledged write. So no rule can both keep that copy and drop the other data. We keep it, since the operator put the drive back for that.

It is also kept unchecked in two more cases. Stories show both, the first with replicas that are `Out`:

- Each replica that has the checksum is `Out`, untrusted or left out. A wait for such a one may have no end.
- The drive [keeps the whole slot](drive-that-is-put-back-spreads-an-orphan.md#what-remains), and so saves no single blocks.

## What was tried

**Wait for replicas that are `Out` or untrusted too.** That takes two lines. The two `Out` nodes returned, and the other data stayed out. But until then the node did not rejoin, and itself went `Out`:
`a_drive_that_is_put_back_waits_for_no_checksum_of_a_replica_that_is_out` failed, alone of 57 stories about such drives. So a cure exists for replicas that return. Its price is a node that serves none of its slots until then.
We did not keep it. It came too late for seeds and an attack, and we did not stage an untrusted replica. By reading, such a one may refuse the question, and its rebuild may need the node that waits.

**No rule helps if those replicas never return, or have lost their checksums.** Take two runs. In one, the gateway gave all three the old drive's data. In the other, it gave two of them other data under the same stamp.
The log has only the stamp, so the runs differ only in those checksums. The first needs the block kept, and the second needs it dropped.

**Nor does it help to ask one that is left out.** Let the gateway give that one the old drive's data in both runs. It gives the same verdict in both, and only the lost checksums of the two reconciled copies differed.

**For a whole slot,** [asking the others for their damaged stamps](drive-that-is-put-back-spreads-an-orphan.md#what-was-tried) kept the other data out where the lists were full. It also deleted a last good copy.

## Cost

The rejoin of such a drive takes one more round trip. If no replica that runs can check a block, it waits until one that is away has returned or is `Out`. It also waits while it cannot reach those that run.
The node serves nothing meanwhile, so the slots that it shares with an absent node take no writes. That takes a drive that is put back, and a damaged block of a snapshot in one of its slots.

## Test

`a_drive_that_is_put_back_beside_a_damaged_copy_brings_no_other_data_into_a_reconciled_snapshot`, with a mutant, and `a_drive_that_is_put_back_waits_for_an_absent_replica_s_checksum`. Both fail without the fix.
`a_drive_that_is_put_back_keeps_a_snapshot_s_last_good_copy_although_its_first_questions_are_lost` and `a_drive_that_is_put_back_waits_for_no_checksum_of_a_replica_that_is_out` check that it costs no block, and that the wait ends.
`a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_although_no_checksum_is_left` is expected to fail.
So are `a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_while_the_other_replicas_are_out` and `a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_although_the_lists_of_damage_are_full`.
In one run on real processes, a drive that was put back restored 20 blocks of a snapshot that were damaged on all three replicas.

## Attack

On real processes a drive saved 20 lost blocks of a snapshot while both other replicas were down. The wait ended and all 20 came back, also if those two had lost power, if the waiting node lost power, or if the snapshot was removed meanwhile.
Nothing was found. No hostile gateway was staged, so the dropping of a block that differs was only read.

## Later

[Tags](../tags.md) tell other data from a last good copy, and a fill lets no other data in.

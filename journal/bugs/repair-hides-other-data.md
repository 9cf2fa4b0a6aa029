**Superseded by [tags](../tags.md).** What this file leaves open is no longer so.

# A repair hid other data from a reconciliation, and the snapshot then read two ways

## How it showed

By reading, and then in a story. A gateway gave two replicas different data under one stamp, and the third neither. The third fetched the first one's copy, and that answer was slow.
Meanwhile the first drive failed to read the block, and was repaired from the second. The reconciliation found two equal copies. Then the answer arrived, and the replicas differed for good.

They did so too if the first copy was corrupted instead, and the second drive failed to read its own until the reconciliation was over.

Found by an attack on [another fix](unreadable-copy-escapes-comparison.md).

## Cause

A good copy replaced a damaged one with the same stamp, whatever its data. So data could vanish from every replica that a comparison hears, and yet come back.
And a single unreadable copy was not waited for, since no other seemed to be left from which it could differ.

## Fix

A store keeps the checksum of a block that it has found damaged. Under that stamp it now takes only data that matches, and no zeroes.

So whichever replica first got some data keeps its checksum until a higher stamp replaces it. A comparison [checks that one](unreadable-copy-escapes-comparison.md), and outranks all copies if it differs.
A drive loses a checksum in no other way but with a rejoin or a handover. Those make an epoch, and no resync stores an answer of an earlier one.

If no good copy is left to check, a reconciliation now waits for even one unreadable copy.

### During a move

That left one case, which a story showed. Both copies were corrupt, while each was on its way to another replica: one to the third, and one to the incoming one. Those have no checksum, so each took what it got.

That takes two replicas with different data and two without, and so four that are present. A reconciliation that hears four now waits if a block has no good copy.
Either a copy arrives, and is compared with the checksums, or the move ends. That makes an epoch, and so do the opening of a move and a replica's return.

We did not outrank the block with a damaged stamp instead. After an honest gateway, that would destroy a last good copy that is on its way.

## Cost

One more checksum for each block that is repaired. If a gateway has given the replicas different data, a damaged copy of it is repaired only once an overwrite or a comparison has outranked it. No honest gateway does that.

While a block has no good copy and one drive fails to read its own, other hosts wait for that snapshot and the disk's later ones, until the drive reads it or is replaced. That took two such drives before.
They also wait while a block has no good copy and its slot moves, for as long as the move takes. Neither wait applies if only nodes' own gateways wrote the layer.

## Test

*sim* `other_data_that_is_on_its_way_to_a_replica_is_not_hidden_by_a_repair_of_its_source` and `other_data_that_is_on_its_way_to_a_replica_is_not_hidden_by_the_lack_of_a_good_copy`, each with a mutant; *store* `a_damaged_block_keeps_its_stamp_until_a_good_copy_replaces_it`.
For the move, `a_reconciled_snapshot_has_one_content_although_two_copies_rot_during_a_move`, with a mutant. It [was changed](../changed-tests/other-data-in-snapshots.md) to allow the wait, and fails without the fix.

## Attack

On real processes, a trial used a gateway's credential to give replicas different data under one stamp, corrupted some of the copies, scrubbed, and took a snapshot. In three runs of 48 blocks it read the same with each replica cut off in turn, and in one run of random faults with bit rot every scrub succeeded and every read was right.
A resync's late answer and the wait for an unreadable copy were only read, and nothing was found. The wait during a move has not been attacked.

On real processes a snapshot with eight lost blocks was taken during a slow move. It was not reconciled until the move ended or was called off, and then at once, and its other blocks read right. Different data under one stamp was not staged during a move.

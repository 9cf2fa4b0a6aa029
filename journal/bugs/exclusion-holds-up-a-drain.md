**Superseded by [levelling](../levelling.md).** What this file leaves open is no longer so.

# An exclusion that never ends holds up the drain of a node with a lost block

## How it showed

By reading, and then in a story in which the gateway's last check never runs.
Found by an attack on [another fix](reads-cause-a-bulk-catch-up.md).

## Cause

An incoming replica takes nothing from an [excluded](../exclusions.md) one that it lacks itself. If the other copies of a block are damaged, it waits for the exclusion to end, since the handover could delete the only good copy. Only the disk's gateway can end it.

## What was tried

No fix was built. The backfill could store the damaged stamp first, and ask the outgoing replica last. But it would then learn too late that this drive only fails to read the block, and the handover would delete bytes that may come back.

Three more designs were worked through on paper, and not built:

- *Empty the slot again if that last pass finds the copy unreadable.* But the other replicas' repairs usually read it first. Both sides then have the same damaged stamp, the digests agree, and the pass asks nothing.
- *Wait only for the stamps that the others have shown as damaged.* That is safe, but the backfill must remember them all. A gateway can write any number, so a bound on the list brings the wait back for the very gateway that causes it.
- *Read the ruled-out blocks without storing them, and wait only if one is unreadable.* The good copy could be fetched only in a later pass. A drive that fails in between would lose it, so this trades data for the wait.

## Cost

None.

## Test

`a_gateway_that_never_ends_an_exclusion_does_not_hold_up_the_drain_of_a_node_with_a_lost_block`, an expected failure.
`a_move_does_not_delete_an_excluded_replica_s_copy_while_that_is_the_only_good_one` shows what the wait is for.

## Cure

[Levelling](../levelling.md) has replaced exclusions. `a_gateway_that_never_ends_its_check_does_not_hold_up_the_drain_of_a_node_with_a_lost_block` passes.

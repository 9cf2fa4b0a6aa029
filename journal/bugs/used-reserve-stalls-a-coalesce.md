# A coalesce stalls in a full cluster while half of the reserve is gone (open)

## How it showed

A reviewer suspected that the cap on each gateway's share of the reserve could stall a coalesce while another gateway holds three quarters of it. In the simulator, full stores were shrunk until their reserve was used up.
Two minutes after a snapshot's removal its coalesce had not ended. It ended once they had their capacity back.

## Cause

It is not that cap: the stall is the same without it. A step of a coalesce may use only the first half of the reserve, and the cap cannot bind within that half. But if that half is gone, whoever took it, a step that copies a block
which the destination lacks is refused, although the pruning would give the space back at once. Steps that replace a block still run. If they free too little, the coalesce waits until something else frees space.
Overwrites of the blocks that it has yet to copy need the same half, and get `ENOSPC`.

## What was tried

No fix was built. The second half is kept for reads, and a step that took it could not give it back while pruning is held up. A cure would move a block between layers within a store, which needs no space.

## Cost

None.

## Test

`a_coalesce_that_needs_no_space_in_the_end_gets_on_although_over_half_of_the_reserve_is_gone`, which is expected to fail.

**Superseded by [coalescing](../coalescing.md).** What this file leaves open is no longer so.

# The loans of many coalesces can take all of a store's reserve (open)

## How it showed

By reading [the fix that brought loans](used-reserve-stalls-a-coalesce.md), and then in a test: a full store lent space to a hundred coalesces, and refused a read's repair.
Found by an attack on [another fix](used-reserve-stalls-a-coalesce.md).

## Cause

Each source has at most eight loans, but nothing bounds the coalesces of one store except its disks. With 3,000 disks that is about 6 GB, or 100 GB of a whole device. A store of 10 TB has a reserve of 312 GB, so only a smaller store can lose all of it.
A read that needs a repair then waits until the loans are pruned. That is normally the next round trip. A replica that misses a pruning keeps the loan until a later pass or the coalesce's end.

## What was tried

A bound for the whole store was built: a quarter of its reserve, or 32 loans, counted from the space reservation on. It kept the bound, and sixty coalesces at once all ended. But it cost copies.
A step needs only two replicas, so one that is at its bound misses the copy. The coalesce's end deletes that replica's source, and a catch-up may not use the reserve for data. Blocks that had three copies had two for as long as the store stayed full.

That is worse than a read's short wait, so the bound was taken out. To keep it, a step would have to wait for every replica that runs, and one full replica could then [hold up the coalesce](full-replica-holds-up-a-coalesce.md) again.

## Cost

None.

## Test

*store* `the_loans_of_many_coalesces_together_leave_space_for_a_read_s_repair`, which is expected to fail. *sim* `many_coalesces_at_once_end_with_three_copies_although_over_half_of_the_reserve_is_gone` is the story that the bound failed.

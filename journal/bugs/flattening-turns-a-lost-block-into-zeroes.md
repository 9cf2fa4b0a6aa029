# A flattening turned a lost block into zeroes

## How it showed

An outside check let two drives lose a write unnoticed, so that its gateway logged the [floor](../floors.md). The disk, its snapshot and its clones gave `EIO`, as they should. After `disk flatten`, the clone read zeroes there, with no error.
The write had to be the first in its object, and nobody could have read that block in the clone.

## Cause

A transfer visited only the objects that the drives list, and no drive had this one. Its end then cut off the base, and with it the base's floors.

## Fix

For each base, a flattening also visits the objects that have floors. It copies a block below its floor as a mark, as it did before in a listed object. Status then names the block.

We did not add those objects to the listing itself, although that would have served every user of it. An object map outlives its listing, and floors come later, so its users must ask for floors anyway.

## The rest of the kind

We went through everything else that can skip an object, and wrote a story for each. All passed before the fix.

| Path | Why it was right |
| --- | --- |
| Block status, and so exports | `Coverage::lacks` asks for the floors of every lineage. |
| Dirty bitmaps, and so diffs | The same, for the floors since that snapshot. |
| Long discards | The same. |
| Reads through clones | The chain asks for floors before it skips a base. |
| Coalescing | A floor names its layer by an id that stays valid as an alias. |
| `disk recover` | It searches every object, and uses no list. |

A reconciliation and a consistency check only make the replicas agree. They remove no layer, so the floors stay. We only read those two.

## Cost

One pass over each base's floors for each flattening.

## Test

`a_flattening_keeps_a_lost_block_of_an_object_that_no_drive_lists` and `a_clone_of_a_clone_keeps_such_a_block_whichever_of_the_two_is_flattened` showed a hole without the fix. The others are beside them, in `old_drives/unlisted_objects.rs`.

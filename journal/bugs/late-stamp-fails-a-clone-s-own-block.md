# After a forced quorum, a late write in a base failed a block that its clone had itself

## How it showed

In an outside check, `force-quorum` undid a clone's flattening. Its origin had since written into the former base. A read of one block that the clone had written succeeded, but a longer read failed, and afterwards the block alone failed too.
A new flattening stored a mark over the sound block.

## Cause

A version beyond its layer's [bounds](given-up-removal-changes-a-snapshot.md) counted as damaged, but kept its stamp. That stamp outranked the clone's write: in the read, in the floor that the failed read left, and in the flattening's mark.

## Fix

In a base, such a version now shows as one fixed damaged version, with the lowest stamp that is not unwritten. It loses to every write of the clone, and no lower base shows through it.

| Option | Verdict |
| --- | --- |
| Lower the stamp to just before the bound. | Rejected on paper. The flattening that was undone has left sound copies with the base's older stamps, and those would still fail. |
| The lowest stamp, with no further rule. | A lower base then shows through, with data that the spoilt layer had replaced. The mutant `late_write_shows_a_lower_base` does that. |
| The lowest stamp, which also hides what lies below. | Chosen. |

A reader of the snapshot itself still finds the late stamp, since a dirty bitmap must report that block as changed.

Our first form logged a floor for each such block, since it looks like one that is below its floor. A spoilt base could have taken all the room for floors. None is logged now.

## Cost

None. Floors and marks that an earlier release has left with a late stamp stay until `disk recover` or an overwrite.

## Test

`a_later_write_of_its_origin_fails_no_block_that_a_clone_has_itself` and `a_flattening_puts_no_mark_for_such_a_write_over_the_clone_s_own_block` failed without the fix. `such_a_write_lets_no_lower_base_show_through` guards the other side.

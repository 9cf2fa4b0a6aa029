# Space

## `moves_fill_no_node_beyond_nine_tenths_although_one_slot_is_larger_than_the_mean`

It took the slot's last block on the small node as proof that all 60 were there. But a backfill's pages arrive in any order, so it still failed
when the store had refused the other page. It now counts the blocks after every step, and allows 57 of 64, which is stricter: it used to allow 59.
The staging is the same, and the mutant `backfill_takes_all_space` fails it.

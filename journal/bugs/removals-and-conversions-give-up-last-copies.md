# Removals and conversions give up the last good copy

## How it showed

Outside testing found five bugs on real processes. In the first three, a drive was being emptied, it went away with the last good copy of some blocks, and its slots moved on with the damage.

| Command, without `--force` | What happened |
| --- | --- |
| `drive encrypt` | The node returned, and erased the drive a second later, in the middle of its offers. Up to 3,072 of 4,096 blocks were lost. |
| `node remove` | The node returned, and was sent away in the next epoch. |
| `drive remove` | The absent drive retired one epoch after its last hand-over, before the new holder had listed the damage. |
| `node remove` of two stopped nodes | Both were taken, although they had a slot's only copies. `drive remove` refused the same drives. |
| `drive encrypt` beside any lost block | The drive closed and opened every second, for ever. |

## Cause

Nine places decided whether a store may be given up, and most inferred it from what was missing: no block listed as lost, or no report of copies.
Lists of damage are short and late, and a node's first heartbeats have no report of its stores. The conversion looked twice, and its own closing of the drive changed the second answer.

## Fix

A running drive must have reported, under an epoch in which it had no seat, that it has no copies. An absent one stays while any drive of its pool lists damage, or may still be about to.
`node remove` asks `reason_to_keep` for each drive, as `drive remove` does. None of this needs a new format.

From format 5 on, the store's word is in the log, and `apply` checks every step: see [the emptying rule](../emptying-rule.md). That also stops a removal that is applied late, a `Retire` that follows a rejoin, and a new host that would bar a needed one.

## Cost

A dead drive's removal waits for any unrepaired block in its pool, and not only for a lost one. `node remove` needs `--force` beside a second absent copy.

## Test

`a_node_whose_heartbeats_say_nothing_of_its_store_does_not_pass_for_empty`, `an_absent_drive_retires_only_while_no_drive_knows_of_damage`, `a_node_does_not_retire_without_an_absent_drive_that_may_have_a_last_good_copy`

`nothing_retires_on_a_word_that_its_store_gave_before_it_could_take_copies_again`, `a_removal_that_is_applied_after_a_second_copy_has_gone_needs_force`, `a_new_host_takes_no_name_whose_former_host_may_have_a_last_good_copy`, and the stories in `emptying.rs`.

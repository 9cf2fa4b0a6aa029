# Beside release 0.4.0, two promotions at one moment open both sites

A tester found it: 3 to 5 of 12 groups, with no fault. It is open.

No rule at the newer site can keep the two apart. The older command reads the store, opens its disks, and only then writes. Until then, the store is the same as if no command had been given, and the command can be paused there for any time. So the newer site could only refuse every promotion without force beside 0.4.0. That would send operators to `--force`, which checks nothing, and an acknowledgement does not even say which release wrote it. We built nothing, and the manual now names the limit.

Test: `a_move_is_not_called_off_beside_a_promotion_in_the_order_of_release_0_4_0`, which is expected to fail. A promotion without the store stands in for the older program in it.

## Cured

[Records and permits](../mirror-model.md#beside-release-040) ended it. A last point no longer has the number by which 0.4.0 knows one, so that release cannot finish a new site's move without force. A new site opens no group that 0.4.0 has demoted, since that has no permits.
Tests: `a_group_that_release_0_4_0_has_demoted_arrives_whole_and_is_opened_only_by_force`, and `a_mirror_follows_in_both_directions_beside_format_4_and_moves_once_that_has_risen`.

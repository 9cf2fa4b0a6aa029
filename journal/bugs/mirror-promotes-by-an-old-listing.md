# A planned promotion opened old data, or opened a group at both sites

Outside testing found two forms. Over a mount that caches its listings, a standby was promoted at a demotion that had been called off since. And when a share's error hid the promoted site's claim, the old source called a finished move off.
Reading showed a third: a promotion opened its disks before it wrote its claim, so one that was paused or killed there let the other site open them too.

Each took one listing for the present. [Handing a group over](../handing-a-group-over.md) has the cure and its cost.

Tests: `a_standby_is_not_promoted_by_a_listing_from_before_the_move_was_called_off`, `a_move_is_not_called_off_by_a_listing_that_lacks_the_other_site_s_promotion`, `only_one_site_opens_a_demoted_group_although_either_s_promotion_is_paused_at_any_step`.

# Four ways in which a mirrored group stalled

Outside testing found them.

| What showed | Cause | Cure | Test |
| --- | --- | --- | --- |
| A name conflict did not end when the source's disk was renamed. | The stored point had the old name, and the source took it for sent. | The standby notes the name that it waits for. If no disk of the group has that name, the source sends its points anew. | `a_group_that_waits_for_a_name_goes_on_once_the_source_s_disk_is_renamed` |
| After a promotion was taken back, a removed group never ended. | The standby's mark had a term that no source reached. | That term does not count. | `a_group_ends_although_a_promotion_of_it_was_once_taken_back` |
| Diffs were applied at the guest's limits. | The runner is an ordinary client. | A gateway enforces no limits on a disk that admits no guest. | `a_standby_s_limits_hold_only_once_it_is_promoted` |
| Six first copies began in ten seconds. | A free place was filled only at the next survey. | The worker that ends one takes the next. | `a_first_copy_that_ends_makes_room_for_the_next_at_once` |

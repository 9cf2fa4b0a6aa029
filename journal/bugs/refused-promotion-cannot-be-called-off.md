# After a refused promotion, the move could not be called off

A tester found this regression of ca43b908. The standby lost a disk after `promote` had written its claim and deleted the source's. The command refused, and left the store like that. The source took the claim for a finished promotion, so both sites were standbys.

A command that finds its standby flawed now puts back the claim that it has deleted, and deletes its own. After any other failure it leaves both as they are, since the disks may have opened, and the command can be repeated.

Two cases remain as a known issue: the source's runner has seen the claim meanwhile, or the command was killed. A repeated command could withdraw the killed one's claim. We rejected that by reasoning: the source is mostly a standby by then, and the claim is all that lets the standby finish once it has its disk back. The cure is a note that says that the disks are open, as in [the modelled protocol](../mirror-model.md).

Test: `a_promotion_during_which_the_group_loses_a_disk_is_refused`.

With [records and permits](../mirror-model.md), a standby that has taken the source's permit and then lacks a disk declines that last point in its record. The source may then call the move off, also after an interrupted promotion.
Test: `a_move_can_be_called_off_although_an_interrupted_promotion_has_taken_the_source_s_permit`.

# A standby's runner could hide its site's promotion from the source

A tester saw it by reading. The source began to call a move off, and was paused before it wrote its claim. The standby's promotion passed all its checks. The source wrote its claim, so the standby's runner deleted that site's own as a leftover. The source's listing then showed no rival, and both sites opened the group.

The runner must delete such claims, or one of a killed command would stop the source. So the source now reads its demoted claim again after it has written the new one, and each command lists again after it has deleted that claim. A standby whose last listing missed the source's new claim had deleted the old one before, and so the source refuses. A move costs one more call to the store for each group, and calling it off two.

At first the standby read that claim again too. Then neither site opened the group if the source had already given way, and deleted its claim. The test that pauses either promotion at every call showed that.

A second attempt to open the disks also skipped these steps. Each attempt now takes all of them. That has no test of its own.

Test: `a_move_is_not_called_off_beside_a_promotion_whose_claim_has_been_withdrawn`. It deletes the claim in the runner's place.

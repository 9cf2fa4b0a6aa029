# A standby's runner could hide its site's promotion from the source

A tester saw it by reading. The source began to call a move off, and was paused before it wrote its claim. The standby's promotion passed all its checks. The source wrote its claim, so the standby's runner deleted that site's own as a leftover. The source's listing then showed no rival, and both sites opened the group.

The runner must delete such claims, or one of a killed command would stop the source. So each command now reads the demoted source's claim again after it has written its own, and lists again after it has deleted that claim. A command whose last listing missed the other's claim had deleted the demoted one before, and so the other refuses. That costs two more calls to the store for each group.

A second attempt to open the disks also skipped these steps. Each attempt now takes all of them. That has no test of its own.

Test: `a_move_is_not_called_off_beside_a_promotion_whose_claim_has_been_withdrawn`. It deletes the claim in the runner's place.

# A group restore took the earlier moment of one second

Outside testing of 0.4.0 found this. Of two backups within a second, it took either.

**Cause.** They were ordered by their snapshots' names, which end in a random number.

**Fix.** They are ordered by their snapshots' ids.

**Test.** `a_group_restore_takes_the_later_of_two_moments_of_one_second`.

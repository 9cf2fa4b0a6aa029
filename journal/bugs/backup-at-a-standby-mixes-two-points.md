# A backup at a standby mixed two points

Outside testing of 0.4.0 found this. `backup now` of a standby's two disks now and then stored a state that the VM never had.

**Cause.** A standby's disks move to the next point one by one. Policies skipped them, and `now` did not.

**Fix.** `now` refuses a standby together with another disk.

**Test.** `a_standby_s_disks_are_not_stored_as_one_moment`.

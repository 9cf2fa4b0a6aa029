# A bucket's expiry rule stopped all backups

Outside testing of 0.4.0 found this. A rule that was far longer than the retention deleted or archived the store's sign, and every backup failed.

**Cause.** The sign was the only object that grew old.

**Fix.** An upload writes it again, at most hourly in each process. A store that has lost its sign already gets one from `init --key`.

**Test.** `a_rule_that_expires_old_objects_does_not_stop_the_backups`.

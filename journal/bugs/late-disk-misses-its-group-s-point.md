# A disk that was labelled late missed its group's next point

Outside testing of 0.4.0 found this. Its first point counted for the next period, so the group could not be restored for a whole period, and nothing was overdue.

**Cause.** An allowance for clocks was added to each snapshot's time.

**Fix.** A point from before a due time no longer stands in for a snapshot from after it. So forged snapshots can now get two points into a period, and not one. Going by the snapshot's name alone would have let them get any number. Status does go by the name.

**Test.** `a_disk_s_late_first_snapshot_does_not_stand_in_for_the_next_period_s`. It tests a new function, so only the outside script was run against the old code.

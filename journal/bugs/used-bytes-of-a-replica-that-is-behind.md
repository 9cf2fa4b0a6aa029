# Used bytes were too low while a replica caught up

A review of the journal listed it. A list promises figures that are at most a minute old, but a slot could be counted by a replica that had missed writes.

Only a replica that has caught up, and whose seat is verified, now counts a slot. The cost is that the figure is `unknown` while a slot has none.

The test is *cluster* `a_replica_that_has_not_caught_up_gives_no_figure`.

# A snapshot beside an absent zone

`a_snapshot_after_a_gateway_died_waits_for_every_replica_and_says_so` stopped a zone, killed the gateway, and expected the snapshot to stay pending.
It failed once seats were levelled: the zone's seats become vacant, so the check needs only the other two, and the snapshot is taken at once.

- The same faults are now in `a_snapshot_after_a_gateway_died_does_without_a_zone_that_has_left_and_reads_the_same_from_it_later`.
  That keeps the assertion about data, and repeats it through the zone that was away.
- The old test keeps all its assertions. Its zone is paused within a long lease, and so still holds its seats.

# Changed tests: keys

[Keys](../keys.md) refuse what used to be admitted: a second client, and a plain name over TCP or a proxy. Tests that did that in passing now give a name, close the first client, or use a read-only token, with the same assertions.
Tests of the old admission now assert the refusal. These others failed and were changed:

| Test | Why it was wrong | What is as strict |
| --- | --- | --- |
| `a_switch_over_counts_only_*`, `a_late_event_neither_*` | They migrated a disk that had no writer. Its destination now gets it at once, with no switch-over. | The source has a writer. |
| `a_migration_that_was_left_behind_*`, `a_cancelled_or_taken_over_migration_keeps_nobody_*` | A standby is now promoted when its writer goes. | They assert the promotion, and that a second take-over frees the disk. The second is now `a_destination_gets_the_disk_when_its_source_closes_*`. |
| `a_snapshot_that_needs_a_repair_is_reconciled_*` | It expects a failure, which a routine comparison between the replicas now hid. | It holds the resyncs back, and still shows the failure. |
| the stories that begin `with_a_detached_source` | They opened a second client at the destination, and relied on the lease that this took. | They wait a lease themselves. |
| `a_disk_can_be_removed_as_soon_as_its_awaited_guest_has_ended` | It expected a failure. The gateway now sees the end at once, so the race is one commit wide and mostly won. | Nothing: it tolerates the failure, and the known issue stays. |
| the simulator's check of "the same guest" | It forbade a write after another guest had *opened* the disk. A lapsed key may now resume until another has *written*. | The guest that only opened then counts as replaced, and may neither write nor read stale data. |

Deleted with their mechanism: three tests of machine ids, five of readers that shared a disk with its writer or were evicted to make room,
`a_look_through_a_proxy_that_the_gateway_cannot_see_into_releases_no_disk`, and `a_migration_s_source_behind_a_proxy_stays_out_*`, whose guest had no name.
Two stories in which a hypervisor kept its disk after a close became `a_client_that_closes_after_a_loss_finds_its_disk_unchanged_or_is_refused`.
The expected failures for a proxy that is not recognised and for a write that the network delays now assert [those limits](../../docs/promises.md#what-paddock-survives).

## Checked by a second reader

These verdicts are model-labelled. `a_migration_s_source_behind_a_proxy_stays_out_*` was wrongly deleted, since its faults also apply to guests with names. It is back, and passes.

The two stories in which a hypervisor kept its disk after a close are weaker by design. It now finds the disk unchanged or is refused, which the changelog did not say.
`a_disk_can_be_removed_as_soon_as_its_awaited_guest_has_ended` passes whether or not its race shows. It concerns no data. The simulator's check of the same guest is as strict about data, and so are the rest.

## Later changes

- `a_disk_can_be_removed_as_soon_as_its_awaited_guest_has_ended` asserted nothing while it tolerated its failure. It is now a story, in which the race is always lost, and an expected failure.
  The test with real processes keeps its faults, and asserts that the disk is freed and can be removed.
- `a_token_that_has_lost_a_connection_gets_a_bounded_number_of_dirty_bitmaps` asserted the limit that is now cured. Its successor asks for twenty, and asserts that the lost connection's name is still refused.
  Its first draft failed, because the test's own client drops each connection without `NBD_CMD_DISC`, which is a loss. It now uses `nbdinfo`.

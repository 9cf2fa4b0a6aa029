# Changes that a forced quorum gives up

| Test | Why | What is as strict |
| --- | --- | --- |
| `a_snapshot_whose_removal_was_given_up_does_not_show_a_write_that_reached_one_replica` | It was expected to fail, and asked for the snapshot's old data after `accept-loss`. The fix [reports the loss instead](../bugs/given-up-removal-changes-a-snapshot.md#fix), so it asks for less. | `a_snapshot_whose_removal_was_given_up_is_reported_lost_although_a_write_reached_only_one_replica` has the same steps, also for a reopened layer. Status must show the loss, the snapshot must be marked, and all replicas must agree. Where nothing is reported, `a_snapshot_whose_removal_was_given_up_does_not_show_the_write_of_a_replica_that_returns_late` asks for the old data. |

The simulator's check that `accept-loss` cuts no client off where nothing is known to be lost now asks `State::has_lost_data`, which has the new cases.

## Review

By a review that had no part in these changes, from the differences.

- The replacement does ask for less than the expected failure did, as the table says: in that scene the snapshot may still change. It is strict about what is promised, that no such change is silent.
- `a_store_that_wrote_into_a_snapshot_whose_removal_was_given_up_loses_its_seats` has moved, with the same cases and assertions.
- The simulator's check allows clients to be cut off in exactly the new cases. Like the old one it asks the state itself, so only the stories would show a needless cut.

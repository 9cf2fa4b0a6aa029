# Changed tests: fences and owners

| Test | Why it was changed | What is as strict |
| --- | --- | --- |
| `a_fence_waits_for_a_node_that_has_retired_until_its_lease_must_have_ended` | It expected the wait to end when one voter's report was two leases old. That was the gap: the others may still renew the lease. | The wait must now go on then, and end once the node's departure is logged. |
| `a_gateway_that_keeps_opening_a_disk_for_new_clients_can_be_evicted` | It was expected to fail, and asked of a plain eviction the opposite of `a_late_take_over_eviction_or_forced_removal_spares_a_guest_that_came_or_came_back_since`. [No rule gives both](../bugs/gateway-keeps-its-eviction-out-of-date.md#fix). | It gives a forced eviction. The gateway now also restarts in between, and must be barred afterwards. |
| `a_write_that_a_dead_source_left_on_one_replica_does_not_appear_between_two_reads_at_the_destination` | It expected the unanswered write to be undone, as the destination did when it settled the block from two replicas. A node now checks the disk, hears all three, and keeps the write. Either is right. | Reads from each pair of replicas must agree. Its mutant still fails it. |
| The simulator's excuse for a request that is hung up on | It allowed that only for writes. | It now also allows it for a read, but only if the client has given that connection up. |
| `a_destination_that_only_opens_never_gets_the_disk_even_while_the_source_is_absent` | It had the destination attach an absent source's disk, which [was the bug](../bugs/destination-writes-behind-an-absent-source.md). | That attachment must be refused. The new `a_destination_that_has_attached_a_disk_to_read_it_is_fenced_when_its_migration_ends` checks the fence. |

## Review

Each change was read in its diff.

- **The retired node:** stricter. It waits longer, and checks that the departure makes no epoch.
- **The eviction:** it proves less than the expected failure asked for, since a hostile gateway can still void a plain eviction. That is accepted: the other test demands the opposite of the same log,
  the refusal names `--force`, and the forced form is tested more strictly than before.
- **The dead source's write:** as strict. The write was never answered, so either value is right. Three pairs must now agree, where two did, and the history is checked as in every story.
- **The simulator's excuse:** wider only for a read on a connection that its client has given up, whose answer nobody gets.
- **The destination that only opens:** stricter, and the fence that it no longer checks has its own test.

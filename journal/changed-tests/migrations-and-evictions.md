# Changed tests: migrations and evictions

| Test | Why it was wrong, or its mechanism gone | What is now as strict |
| --- | --- | --- |
| `a_gateway_that_keeps_opening_a_disk_for_new_clients_can_be_evicted` | [An earlier change](fences-and-owners.md) made it give a forced eviction, and so proved less. | It has its first steps and assertion again, with a plain eviction, and is expected to fail as it was then. The forced form is kept as `..._by_force`. A third test shows why no rule passes it. |
| The simulator's excuse for an error to a write whose connection has ended during a migration | The gateway now hangs up instead. | The excuse is gone, which is stricter. |
| The mutants `source_writes_for_ended_guest` and `source_forgets_closed_destination` | The code that they patched is gone. | They undo the same rules in the new code, and name the same stories. |

## Review

By a review that had no part in these changes, from their diffs. The eviction's test asserts a plain eviction again, fails for the reason that it states, and shares its steps with the test that forbids a cure.
The simulator lost an excuse and gained none. The mutants were not run again.

## Marked as a known issue

`a_write_of_a_guest_that_ended_at_a_destination_that_was_cut_off_does_not_take_the_disk` failed once at its last assertion. The test is right, and [the bug was open](../bugs/ended-guest-s-switch-over-is-not-withdrawn.md).
That assertion was then expected to fail, with `EIO` and nothing else. The staging and the other assertions are unchanged. Nobody else has reviewed this.

The bug has since been fixed, and the test is again as it was before that mark.

## Changed with the fixes for withdrawn requests and restarted proxies

None of these had failed. They were [reviewed later](review-after-81323db2.md).

| Test | Change |
| --- | --- |
| `a_replaced_guest_stays_out_although_its_proxy_was_restarted` | It is no longer expected to fail. Its steps and assertion are the same, and it now also runs with the gateway down, and goes on to a readmission. |
| The unit tests of the relay detector and of a program's kind | They tell a process that holds an accepted connection from one that cannot be seen. Both used to give the same answer. |
| The mutants `migration_target_takes_disk_without_write` and `migration_source_admits_new_guest` | They fit the new code, and break the same rules. Their stories were seen to fail. |

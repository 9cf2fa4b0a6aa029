# Tests that changed with grace periods and maintenance

| Test | Why it was wrong | What is there now |
| --- | --- | --- |
| `grace_does_not_run_through_a_rejoin_that_the_balancer_never_saw` | It expected two absences to share one grace period, which was the bug. | `each_absence_has_its_whole_grace_even_if_the_node_did_not_catch_up_in_between`: the same scene, and the end of the second grace period to within 100 ms. |
| `only_catching_up_restarts_grace` | The same. | `a_node_that_keeps_leaving_is_replaced_only_if_it_never_catches_up`: the same 149 rounds, and the node must have lost all its slots. |
| `the_longest_reading_that_a_node_can_propose_does_not_crash_the_leader` | It planted the reading in an absence that outlasted a rejoin, and none does now. | It plants the reading in a reservation, which is now the only wait that can keep one, and then in an absence. |
| `a_maintenance_reservation_extends_grace_until_it_expires` | It expected the expiry to put an absent node out, which was the bug. | `a_maintenance_reservation_does_not_expire_before_the_grace_that_it_gave` |
| The package's test | It replaced a drive on a host with no admin credential, unchecked. | It expects that to be refused, and then adds `--force`. |
| The simulator's check of grace | It added absences up. | Each absence must last a whole grace period, which is stricter. |
| The simulator's check for needless moves | It took every new slot to start at its target. | It lets a slot move if it started elsewhere in an entry that the state marks as such. It was changed with the fix, and had not failed. |
| `a_removed_node_hands_over_everything_before_it_goes_and_stays_gone` | It expected a wiped node to join again by itself, which was the bug. | That is refused, and the node joins with a later credential. |

## Review

- The two tests of added-up absences, the expiring reservation and the removed node asserted the bugs themselves. Their replacements keep the scenes and pin the new behaviour as closely. The flapping test no longer says by when the
  slots go, but `a_node_that_keeps_crashing_is_replaced_although_it_is_never_reported_gone` bounds that by 20 rejoins.
- The test of the longest reading still lets a stopwatch run on from it. The package's test checks more than it did.
- The simulator's check of grace is stricter. Its check for needless moves exempts only new slots that are off their target, in a stretch of the log with a detour; a slot that starts at its target is checked as before.
- `maintenance_is_refused_while_another_replica_is_full_unless_it_is_forced` has since had its staging moved into two helpers, unchanged.
- `the_plan_takes_every_node_through_a_reboot_and_stalls_nothing` and `a_new_disk_starts_on_running_nodes_if_two_of_a_slot_s_targets_are_away` failed, because the tests' cluster let a store claim an epoch that began after its node had left.
  The rejoin rule rightly distrusts such a store. It now claims the epoch of its departure, and the tests themselves are unchanged.
- A second review confirmed that last change. The epoch of its departure is the most that a real store can record, and `a_store_that_is_ahead_of_a_forced_log_loses_its_seats` covers a store that is ahead.

## After a roll stopped repeating a command that has ended well

These were changed with [the fix](../bugs/roll-commands-a-node-twice.md), before they were run against it. No limit or workload changed.

| Test | Why it was wrong | What is as strict now |
| --- | --- | --- |
| `a_roll_does_not_take_a_hang_for_a_reboot`, `resuming_a_roll_neither_ends_*`, `a_roll_does_not_take_a_restart_from_before_*`, and both in `hosts/reboots.rs` | Their lists of commands included the repeat, which is the bug. | The lists are still exact, without it. The first roll is killed once it has noted its command's end, and not as soon as that has begun. |
| `a_resumed_roll_does_not_repeat_a_command_whose_reboot_is_still_queued` | It killed the roll either before or after the command's end, by chance. | It waits for that end, and passes. The other order is a new expected failure. |
| `a_resumed_roll_does_not_reboot_a_node_again_that_has_gone_down_*` | After a command that has ended well, it would pass without its own fix. | The command kills the roll. Its assertions are the same. |

### Review

By a review that had no part in the change. The old lists were wrong: the second command is the bug.

But five tests had become weaker. The repeat had also shown that the resumed roll still waited for that node. Without it they had only exit code 7, which a roll also gives if it has taken the node for rebooted, and runs out of time before the next wave.
They now require the message that names the nodes which have not come back. So do the two tests of a queued reboot.

The fixes behind these tests were undone one at a time: the note of a command's end, the boot id, the boot id of a node that is away, the session at the time of the command, and the question to a node that is listed as up. Each time its tests failed.

## After a roll's lock became readable by everyone

| Test | Why it was wrong | What is there now |
| --- | --- | --- |
| `a_roll_needs_no_right_to_read_the_lock_that_another_user_s_roll_has_left`, which was expected to fail | It made the unreadable lock by hand. A roll cannot tell whether such a lock is held, so it must refuse. [The bug](../bugs/roll-uses-another-cluster-s-progress.md#attack) was that a roll made one. | `a_roll_is_not_shut_out_by_the_lock_that_another_user_s_roll_has_left_under_a_strict_umask`: a roll makes the lock under a umask of 077. The next has only the rights that this gives to others, and must give its command. It fails without the fix. |

A review that had no part in the change found the roll's new test as strict: it requires the command to be given, and its scene fails on the earlier program.

## After a wave ceased to overrule a gateway with disks

`a_gateway_that_never_accounts_for_its_writes_holds_a_wave_up_only_for_the_grace_period` required [the bug](../bugs/roll-relies-on-a-cut-off-gateway.md).
It is now `a_gateway_that_never_accounts_for_its_writes_holds_a_wave_up_only_while_it_has_a_disk`, which requires the refusal after a hundred grace periods too, and that a gateway without disks is still overruled.

## After `wait` ceased to succeed beside such a gateway

Three tests required that success. They now require that the wait may end at the same time, that it does not succeed, and that the gateway is named:
`a_gateway_that_says_that_a_node_misses_its_writes_holds_up_wait_only_for_the_grace_period`, `a_gateway_s_word_changes_no_state_and_holds_up_a_wait_only_for_the_grace_period` and `a_gateway_that_keeps_claiming_missed_writes_holds_up_a_wait_only_until_the_nodes_have_compared`.

# A succession within one session

The old process no longer detaches its disks ([why](../gateway-succession.md#the-successor-keeps-the-session)). These stories staged that step.

| Test | What it assumed | What changed |
| --- | --- | --- |
| `a_successor_goes_on_with_a_clean_disk_in_a_generation_of_its_own` | A new generation. | `a_successor_serves_a_clean_disk_in_the_same_generation_without_any_event` demands the same one, with the gateway's events held back. `a_successor_s_write_outranks_all_of_its_predecessor_s` checks what the new generation was for. |
| `the_old_process_s_last_events_do_not_take_the_disk_from_its_successor` | That the old process may end with a detachment on its way. | It holds back a report for a snapshot, and demands that the process does not settle meanwhile. |
| `a_write_that_was_given_up_does_not_land_after_a_destination_s_read_between_the_two_processes` | That a process confirms a drain after it has saved its connections. | It confirms nothing then, so the destination reads once the gateway is reported gone. The assertion is the same. |
| The successions of the random runs | That the old process is killed while it detaches. | It is killed at any time after it has saved. One succession in five is called off then, which was not played before. |
| The trials with a hung host, after a random run's faults | That no succession is still draining when they begin. In seed 1229 one held a read back, and the hung host was blamed. | They begin once every succession has ended, which the run must now reach too. |

## Review

By an independent reader, who ran nothing. They are as strict for the new design, and six new mutants guard its rules. The trials with a hung host excuse nothing more, since a succession that never ends now fails the run. Two cases have thinned out:

- The destination's story assumes that a saved process confirms no drain. A story shows that only for a snapshot.
- `no_other_host_gets_the_disk_and_no_write_is_lost_whenever_either_process_dies` has changed too. It kills the old process at twelve times after it has saved, when it stands still, so they are all one case. Only the random runs kill it while it settles.

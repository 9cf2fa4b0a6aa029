# Tests that changed with status, `force-quorum` and boots

| Test | Why it was wrong | What is as strict now |
| --- | --- | --- |
| `status_does_not_say_three_copies_between_a_write_and_its_gateway_s_next_heartbeat` | It was an expected failure. Its helper gave every report the age zero, so nothing could have passed it. | It asserts the same of what `paddock status` now computes, with the reports' true ages, at 64 moments, with a gateway that lives and one that dies. |
| `forcing_a_quorum_is_called_safe_only_if_the_whole_logs_meet_every_majority` | It expected "This is safe only if", which the command no longer says. | It has a new name, and expects the new sentence in the same place. The rest is unchanged. |
| `a_voter_does_not_forget_a_copy_s_boot_by_being_wiped` | It did not fail, but its mutant survived: the wiped voter now also learns of the boot from the copy's reply to its survey. | Those replies are lost, and the mutant fails it again. |
| The mutant in which a survey shuts nobody out | It survived its test for the same reason. That test is unchanged. | It has a new test, in which the other voters make no survey of their own. |

## Review

By a review that had no part in these changes, from the differences.

- The test of status is stricter than before: it asks at 64 moments where it asked at one. It no longer covers a plain `GET /status`, which [cannot pass](../bugs/status-is-a-heartbeat-behind.md#fix).
- The test of the command's words differs in its name and one string, and is as strict.
- Losing the copy's replies takes a way of learning the boot away from the wiped voter, so that test is as strict as it was before replies named boots.
- The outside script for the voter's note now keeps the connections of killed processes cut. That only keeps a voter from learning what the scene needs it to lack, and its verdicts are unchanged.
- `a_voter_that_forgot_a_forced_replacement_with_its_drive_does_not_help_to_elect_the_first_host` is no longer expected to fail. Its steps are the same, and it also asserts that nobody leads. That change is the review's own.
  Someone else has checked it from the differences: the cluster runs as long as it did inside the expected failure, under the same check for a second history.

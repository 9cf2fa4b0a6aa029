# Tests that changed with status and `force-quorum`

| Test | Why it was wrong | What is as strict now |
| --- | --- | --- |
| `status_does_not_say_three_copies_between_a_write_and_its_gateway_s_next_heartbeat` | It was an expected failure. Its helper gave every report the age zero, so nothing could have passed it. | It asserts the same of what `paddock status` now computes, with the reports' true ages, at 64 moments, with a gateway that lives and one that dies. |
| `forcing_a_quorum_is_called_safe_only_if_the_whole_logs_meet_every_majority` | It expected "This is safe only if", which the command no longer says. | It has a new name, and expects the new sentence in the same place. The rest is unchanged. |

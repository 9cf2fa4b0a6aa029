# Three more mutants that survived

The first full run after the cures of format 5 left three mutants alive. No assertion has changed. We saw each story pass on the sound code, and fail with its mutant.

| Mutant | Why it survived | Now |
| --- | --- | --- |
| `any_client_makes_a_token_a_guest_s` | In format 5 a second rule refuses that guest too. | Its story also runs in format 4. |
| `stopping_gateway_logs_no_watermark` | The early deposit has logged the watermarks by then. | It has a new story, whose gateway does not hear of the drives' silence. The old story stays. |
| `voter_is_followed_before_it_is_timed` | The story ends two cuts at once. Probably the heartbeat's reply now wins the race with Raft's message. | The story also lets the heartbeats return 200 ms and 2 s after the log's messages. |

## A fault that this found

We tried 14 such delays on the sound code. With 400, 500, 700 and 1,000 ms, **two nodes had different states at one position**. With up to 300 ms, and from 1.5 s on, they did not. We did not find the cause, and did not try release 0.4.0.
It stays open under the known issue about reverted voters, and `a_reverted_voter_can_begin_a_second_history_if_the_other_s_heartbeats_return_under_a_second_after_its_log` shows it.

Another model has read these changes, and the restored story of a clone's first read. That story's share of the night now holds among 1,000 disks and not among 200, and it gains a bound of 150 ms for both. No other assertion is weaker.

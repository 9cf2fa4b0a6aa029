# Three mutants that survived

Each rule still holds, but its story no longer told the mutant from the product. Cases were added. No case, limit or edit was removed or changed.

| Mutant | Why it survived | What was added | Without the mutant | With it |
| --- | --- | --- | --- | --- |
| `backlog_ends_between_slow_answers` | At 20 ms for each access it causes 64 requests against 52, and the limit is 120. | Both stories of slow reads also run at 100 ms, with the same limits. | 81 requests; 275 in pieces | 194; 1,177 |
| `reports_pile_up` | At the story's lowest rate the traffic grows by 28%, and 25% is allowed, so timing decides. | Its story also runs at half of its lowest rate. | The traffic falls by 3%. | It grows by 111%. |
| `lease_renewed_after_report` | A voter now sends a heartbeat as soon as it hears an overdue node again, which probably withdraws its report before the story cuts the link. | `a_voter_renews_no_lease_while_the_leader_may_still_count_its_report` cuts the link first, and the missed node is not the leader. The mutant names this story. | None of 48 timings fails. | 8 fail. |

The former story of the lease stays. Other phases of its heartbeats killed the mutant in at most 2 timings of 48, which the next change of timing would undo.

With 20 of those slow reads at once, the product itself causes 757 requests at 20 ms, where reads in turn cause 52. No story bounds that case.

## Review

By an independent reader, who ran nothing. Each change only adds a case, under the same limits. The lease's new story has no assertion of its own, and relies on the simulator's check that a node which is reported gone has no lease.

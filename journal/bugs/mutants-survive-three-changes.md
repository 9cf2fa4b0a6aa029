# Four mutants survived format 4, signed watermarks and the links' window

## How it showed

They were caught at 627b9e52, and survived at 70891802. The product was not at fault.

## Causes and fixes

| Mutant | Cause | Fix |
| --- | --- | --- |
| `revocation_has_no_digest_of_the_state` | It kept the leader from asking for a digest. Its story now runs in [format 4](../format-4.md), which makes one unasked. | It takes out the digest itself. The old edit is now `leader_of_format_3_asks_for_no_digest`, with the same story in format 3. |
| `heard_without_a_heartbeat` | The gateway also logs [signed watermarks](../signed-watermarks.md) at a close, and those show the loss without a heartbeat. | It takes those out too. |
| `newcomers_keep_the_window_full`, `slow_start_ends_while_its_waiters_wake` | [The links' window](../link-window.md) keeps a deep disk's load in the scheduler, so little of it waits for a replica. | They open that window too. |

No story's load or limit was changed. With only the second guard taken out, each of the last three stories passes. So each mutant is caught for its own reason.

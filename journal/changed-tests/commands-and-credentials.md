# Tests that changed with commands and credentials

| Test | Why it was wrong | What is there now |
| --- | --- | --- |
| `a_majority_of_voters_that_is_lost_for_good_is_replaced_as_the_runbook_says` | It made tokens without a quorum, which let a revoked admin back in. | It follows the new runbook, with `credential issue` and `join node --credential`. The rest is unchanged. |
| `access_and_withdrawn_tokens_survive_the_state_s_encoding` | It withdrew a serial that no token had, which is now refused. | It makes the token first. |
| The consensus tests' `creation` | A command now names a position, and two tests propose 5,000 and 20,000 at once, which is more than the state remembers. | It names the last possible position, so that it is ordered and applied as before. |
| `a_disk_from_creation_to_removal` | A disk's JSON has an `id` now. | The transcript has that line. |

## Review

- The runbook's test changes only how the new hosts get their credentials. The test of the encoding and the transcript assert what they did.
- The consensus tests' `creation` passes the command rule by construction. Those tests are about ordering, and `core/membership/tests/late_commands.rs` checks the rule.
- The reproduction of a revoked node that poses as the cluster was ported, because a stock node no longer starts on another cluster's log. The port counts any byte that a gateway sends the impostor, which is stricter. It shows both
  halves of the bug on the program from before the fix, and neither on this one.
- The other changes to `hosts/rogue.rs`, `hosts/security.rs` and the tests of credentials only add tests or follow new signatures.

## When a lone node was no longer believed

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| `a_gateway_that_starts_does_not_follow_a_revoked_node_even_if_it_was_down_when_that_was_revoked` | Its second half waits for the gateway to dial the revoked node. A gateway that knows three voters now dials nobody until two nodes agree. | The test removes the saved voters first, so that only the list of revoked nodes protects the gateway, as before. |
| `a_revoked_node_does_not_turn_an_admin_against_the_others` | It deleted the admin's list before each try. | It no longer does, which is stricter. |

### Review

By a review that had no part in these two changes.

- Without the saved voters the gateway's test is in the state that it was in before, and asserts the same. The case with saved voters has a test of its own.
- The admin's test is stricter: a poisoned list now makes it wait in vain.

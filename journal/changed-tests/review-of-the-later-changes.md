# Are the tests that changed after f308db97 as strict?

An independent review compared the old and new tests up to 6394ed8f. Its verdicts are model-labelled, and come from reading. Nothing was run.

## Less strict

| Test or check | What it no longer catches |
| --- | --- |
| [Six tests of voters](voters-and-histories.md) | A delay of up to 4.5 s, or of one more lease. That is a fix's recorded cost, and their assertions are unchanged. |
| [The seeds' trial beside a silent node](floors.md) | A stuck read of a block that has a floor, and whose slot had a double loss since the block's last write. The excuse is needed, and far narrower than at first. It does not ask whether the floor is met, so a sound block can still have it. |
| The mutant `survey_needs_no_second_round` | The removal of the second round alone. Its story shows that guard only with a tenth of the real wait. |
| The mutant `candidate_may_have_a_false_empty_entry` | The removal of the older guard alone. The newer one has its own mutant. |
| [The simulated operator](../wrong-checks.md) | A forced minority with a lost log. The command and the API both refuse a minority. |
| The stories of given-up changes that leave a voter behind | A fault that shows only before format 3, since they now all keep bounds. |
| `a_process_may_be_a_relay_while_it_holds_a_connection_that_it_has_accepted` | Another sign, where it demanded none. A listener is now a sign too, so it asks only about accepted connections. |

## Reversed on purpose

These demand another outcome, and do so as exactly as before:

- [A project's clone has no limits, and a deleted volume keeps its snapshots](false-states-and-ceilings.md). Each undoes an earlier fix.
- [Three tests of `wait`](maintenance.md) keep their times. Only the one on real processes checks that the wait really ends.
- [A history that was given up stops](voters-and-histories.md).

## As strict, or stricter

- All of [the tests of saved guests](saved-guests.md), and the renamed one of a receiving hypervisor.
- The tests of false states, which have three lies for one. A new test shows that the other nodes stop the misled voter.
- The test of a restored node in an upgrade, which now looks at the votes and the disk, and no longer at a file.
- The test of a write that is lost just after a close, together with the one in which both drives are down.
- [The platform tests](platform-tests.md) and [the nodes' addresses](two-nodes-on-one-address.md), whose checks are unchanged. The cause of the latter's failure was inferred, and not seen.
- The expected failures that became assertions, and the seeds' excuses for clocks and unreadable pages.

Every Rust test whose name is gone has an entry in this folder. The rows of [the renamed tests](renamed-tests.md) about earlier commits were not checked again.

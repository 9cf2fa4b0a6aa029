# Tests that changed with learned addresses

| Test | Change |
| --- | --- |
| `a_gateway_saves_no_voters_from_a_view_that_is_older_than_its_start` | The decision moved from the daemon into `core/learner`. `a_gateway_keeps_no_voters_until_its_state_shows_this_very_process` checks it there. |
| All of `core/consensus` | A message now reaches a node only at the address that its sender has, or over a link. A reply to a dialed contact is believed, and a heartbeat of another history is dropped, as in the daemon. No test needed a change. |
| The mutants `seed_peers_ignored` and `unknown_node_brings_an_era` | Refitted, with the same stories. |
| Both tests in `core/consensus/tests/consensus/lost_changes.rs` | They expected the newest format after a forced quorum, and failed once format 5 was opened. A forced quorum raises the format only as far as its own rules need, since an absent node may run 0.4.0. They now expect exactly that format. |

A tester checked these changes. It judged the harness of `core/consensus` as strict as before, and found three losses:

| Loss | Now |
| --- | --- |
| The gateway's test no longer checked that the file stays untouched, or that a changed list of voters replaces it. | `the_file_stays_until_the_process_has_learned_and_follows_each_change_of_the_voters` checks both. |
| The assertion "no seed peers were saved" left `core/process/src/control.rs` without mention. | It is back: a process that knows the voters must have asked to save some. |
| The mutant `seed_peers_ignored` breaks the saving, and no longer the loading. | No mutant breaks the loading yet. |

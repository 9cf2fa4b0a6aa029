# Tests that changed with learned addresses

| Test | Change |
| --- | --- |
| `a_gateway_saves_no_voters_from_a_view_that_is_older_than_its_start` | The decision moved from the daemon into `core/learner`. `a_gateway_keeps_no_voters_until_its_state_shows_this_very_process` checks it there. |
| All of `core/consensus` | A message now reaches a node only at the address that its sender has, or over a link. A reply to a dialed contact is believed, and a heartbeat of another history is dropped, as in the daemon. No test needed a change. |
| The mutants `seed_peers_ignored` and `unknown_node_brings_an_era` | Refitted, with the same stories. |
| Both tests in `core/consensus/tests/consensus/lost_changes.rs` | They expected the newest format after a forced quorum, and failed once format 5 was opened. A forced quorum raises the format only as far as its own rules need, since an absent node may run 0.4.0. They now expect exactly that format. |

# Tests that changed with the grantors

| Test | What replaces it |
| --- | --- |
| `six_hundred_nodes_agree_and_only_the_voters_traffic_grows` | `six_hundred_nodes_agree_and_only_the_listeners_traffic_grows`, with the same limits. Twelve more nodes now answer every heartbeat, and count with the voters. |
| `an_epoch_that_only_one_replica_has_when_the_voters_die_reaches_every_node` | `an_epoch_that_no_grantor_has_when_the_voters_die_reaches_every_node`. That replica was a grantor, whose replies spread the epoch, so its mutant survived. |

## Review

An independent review, whose verdicts are model-labelled, compared each test with its former version.

- The test of 600 nodes is as strict for every node whose part has not changed. The twelve new grantors go from a limit of 1.5 times to the voters' limit of ten times, which is the design's cost.
- The story of the last epoch is stricter, since the one informed node can no longer spread the epoch by its replies.
- Two stories that the table omits now change a weight where they asked for an epoch: `voters_that_are_cut_off_from_most_grantors_begin_no_epoch_and_confirm_no_take_over` and `a_forced_quorum_serves_nothing_until_most_grantors_follow_it`. Both are stricter, since an epoch is now really due.

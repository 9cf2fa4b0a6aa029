# Tests that changed with the grantors

| Test | What replaces it |
| --- | --- |
| `six_hundred_nodes_agree_and_only_the_voters_traffic_grows` | `six_hundred_nodes_agree_and_only_the_listeners_traffic_grows`, with the same limits. Twelve more nodes now answer every heartbeat, and count with the voters. |
| `an_epoch_that_only_one_replica_has_when_the_voters_die_reaches_every_node` | `an_epoch_that_no_grantor_has_when_the_voters_die_reaches_every_node`. That replica was a grantor, whose replies spread the epoch, so its mutant survived. |

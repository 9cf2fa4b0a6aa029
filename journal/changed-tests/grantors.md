# Tests that changed with the grantors

| Test | What replaces it |
| --- | --- |
| `six_hundred_nodes_agree_and_only_the_voters_traffic_grows` | `six_hundred_nodes_agree_and_only_the_listeners_traffic_grows`, with the same limits. Twelve more nodes now answer every heartbeat, and count with the voters. |

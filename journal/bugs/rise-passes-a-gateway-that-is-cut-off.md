# The format rises past an old gateway that is cut off

## How it showed

An independent test upgraded all but one gateway, and cut that one off for 8 s while its guest ran. The format rose. The gateway then stopped, or could not decode its excerpt and left its guest without an answer.

## Cause

The rise waited only for gateways that counted as running. That was meant for a gateway that has stopped, but the cluster cannot tell that from one that is cut off.

## Options

| Option | Verdict |
| --- | --- |
| Wait for every gateway that has ever run. | A retired host would hold the format back for ever. |
| Wait until the host's holds have expired. | A guest outlives its hold, and gets its disk back if nobody has taken it. A longer cut would show the same bug. |
| Wait while the state has a client at that host that has neither closed nor lost its disk. | Chosen. `gateway evict` ends the wait, and is what an operator does with a dead host anyway. |

The same holds for a node's own gateway, also once the node is out. Readers of snapshots do not count, since an eviction does not end them, and so nothing could end the wait.

## Tests

`the_format_waits_for_a_silent_gateway_with_a_guest_until_it_is_evicted` and `the_format_waits_for_a_node_that_is_out_while_its_own_gateway_has_a_guest`.

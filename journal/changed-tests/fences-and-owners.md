# Changed tests: fences and owners

| Test | Why it was changed | What is as strict |
| --- | --- | --- |
| `a_fence_waits_for_a_node_that_has_retired_until_its_lease_must_have_ended` | It expected the wait to end when one voter's report was two leases old. That was the gap: the others may still renew the lease. | The wait must now go on then, and end once the node's departure is logged. |

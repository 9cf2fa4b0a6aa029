# Changed tests: proxies and tokens

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *cluster* `a_guest_keeps_its_disk_when_its_proxy_closes_the_connection` | It required the disk to be free after a client had come back through the proxy, read, and closed. A mere look does just the same, and [must not free it](../bugs/look-through-a-proxy-releases-the-disk.md). | The guest also writes before it closes. The assertions are the same. |
| *membership* `a_removed_node_stays_gone_although_its_key_was_replaced_since_it_last_started` | It enrolled with a token that nobody had made, which is [now refused](../bugs/token-outlives-a-forced-quorum.md). It was changed with the fix, before it ran. | It makes the token first. |

## Review

By a review that had no part in these changes, from reading.

- **The proxy.** The old last step is the fix's recorded cost: the gateway cannot tell that reader from a look. The protection after the break, the read and the release are all still required.
  That a mere read does not free the disk is required by `an_inspection_through_the_guest_s_own_proxy_does_not_release_a_disk_that_is_held`.
- **The token.** Only the set-up changed. The token has the serial that the test used before, and the refusal is the same.

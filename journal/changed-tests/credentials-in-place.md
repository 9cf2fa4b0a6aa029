# Changed tests: credentials that are issued in place

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| `a_gateway_s_credential_does_not_start_a_node` | Its set-up issued a gateway's credential over a node's, which [is now refused](../bugs/issue-overwrites-the-authority.md). | It issues the credential beside that file, and renames it. The assertion is the same. |

Checked by a review that had no part in a7e5dcf2, by reading. The set-up was wrong, since it relied on the overwrite that is the bug. The node finds the same file and must give the same refusal, so the test is as strict. Another test now asserts that the old set-up is refused.

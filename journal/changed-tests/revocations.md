# Changed tests: revocations

| Test | Why it was changed | What is as strict |
| --- | --- | --- |
| The transcript `status` | One node of three answers in its last step. The verdict now [says that nothing confirms that node](../bugs/revoked-node-is-still-believed.md#attack). | Only that sentence differs, and it is still compared whole. |
| `a_contact_is_known_by_name_once_it_has_answered_and_its_link_is_used_again` | It did not fail. A link's event has one more field, the peer's serial. | It compares the same sender and the same frame. |
| `a_revoked_node_does_not_shut_voters_out_by_way_of_one_that_never_heard_of_the_revocation` | It was an expected failure, and has moved to `revoked_nodes.rs`. | Its steps and its message are the same. |

## Review

By a review that had no part in these changes, from the differences. The three are as strict as before.
One change was not listed: the new tests of a node that was down during a revocation went from four nodes to five, so that a quorum remains to revoke it. The one that starts alone pauses the fifth node too, and no assertion changed.

## A pause that had not begun

`a_node_that_answers_alone_gives_a_credential_no_basis_unless_the_operator_says_so` failed once, on a machine with a load of about 150: a command was not refused. It sent SIGSTOP to the honest nodes right after a revocation, and went on at once.
By reading, a node whose signalled thread is in a sync goes on answering, and one such answer tells the admin of the revocation. The impostor is then never asked, which is right. We did not prove that this was the cause.
The tests of revocations, copies and owners that pause a process by a signal of their own now wait until all its threads stand still, as `dev pause` does. No assertion changed.
A review that had no part in the change read it, and found the tests as strict.

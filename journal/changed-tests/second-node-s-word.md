# Tests that changed with a second node's word, and with signed requests

| Test | Change |
| --- | --- |
| `a_voter_keeps_no_false_boots_from_a_reply_whose_sender_it_has_since_found_to_be_revoked` | It hands the true entries to a voter without a lease, which [now holds them back](../bugs/revoked-node-lies-to-a-voter-that-is-behind.md). So it also hands over a second node's answer. Its assertion is unchanged. |
| The helper `await_answer_without_quorum` | It sends [a signature](../bugs/revoked-admin-keeps-the-node-proof.md) in place of the proof. |
| `two_histories_that_each_have_a_quorum_name_each_other_once_they_meet` | The side with the earlier terms now has the longer log. Otherwise it loses its quorum and stops, which is not the case that the test is named for. |

# The test of a part that outgrows a message

`the_keys_of_sixty_thousand_clients_that_have_lost_one_export_fit_into_messages` was an expected failure, and demanded that one export's record be smaller than a message. That record is as large as before, but now travels in pieces, like any large part.

Two tests replace it, which run a gateway and see a whole excerpt arrive: `a_gateway_follows_although_one_disk_s_tokens_outgrow_a_message_and_one_more_sends_few_bytes` and `a_gateway_follows_although_the_revocations_outgrow_a_message`. Neither has that record, since all parts pass through one function.

An independent review found the new tests stricter about the mechanism. It noted that no test has the record of 60,000 clients any more, and that the cure needs format 5.

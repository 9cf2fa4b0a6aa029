# Changed tests: a plain name beside an impostor

`a_gateway_that_knows_the_voters_does_not_follow_a_revoked_node_that_answers_alone` failed in one full run. Its last read was refused, since the test's process held a connection that its impostor had accepted.
The gateway rightly takes such a process for a proxy. That read now gives a name, and so does the same read in a second test of that file. No assertion has changed.

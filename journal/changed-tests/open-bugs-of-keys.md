# Tests of keys that now expect a failure

Four tests asserted a bad outcome. Each keeps its scene, and now asserts the right outcome inside `expect_failure`:
`a_relay_that_is_not_recognised_*`, `a_reader_behind_a_relay_that_is_not_recognised_*`, `an_unanswered_write_that_the_network_delivers_after_a_snapshot_*` and `the_unanswered_first_write_of_a_guest_over_tcp_*`.

`a_host_that_has_been_readmitted_opens_the_disk_at_once_*` now also checks the time. A late open used to be refused, and [now waits](../bugs/open-is-refused-by-an-old-view.md#since-then).

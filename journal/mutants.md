# The mutants that survive

At 954372a8, 291 of [the 355 mutants](../docs/simulator.md#mutants) were applied one at a time, in the test profile, and each one's own story was run. No seeds were run.
279 were caught. One, `corrupt_copy_undone_after_drive_rollback`, no longer compiles. The stories of these eleven passed although the code was broken:

- `check_precedes_record_of_departure`
- `coalesce_prunes_nothing`, which `a_read_does_not_count_on_a_resync_that_a_coalesce_has_overtaken` does catch
- `discard_fails_without_overflow_area`
- `heartbeat_not_hastened`
- `new_link_served_at_once`
- `one_gateway_fills_the_store`
- `reads_overtake_admitted_writes`
- `reverted_process_keeps_running`
- `survey_teaches_no_newcomer`
- `unclean_read_skips_incoming_replica`
- `voters_keep_only_the_latest_watermark`

So those stories no longer show what they were written for. Either a later fix guards the same case a second time, or it has changed the run so that the case no longer comes about.
We have not found out which, for any of them. Each needs a new staging, or its mechanism deleted if that has become needless.

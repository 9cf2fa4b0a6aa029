# Restores, long leases and Cinder's tokens

| Was | Now | Why |
| --- | --- | --- |
| `a_restore_succeeds_although_its_draft_is_read_as_by_the_nightly_job`, an expected failure | `a_restore_and_the_nightly_job_succeed_side_by_side` | It stood in for the job with a reader, and a disk in use is promised not to be renamed. The new test runs [the mended job](../bugs/nightly-job-disturbs-a-restore.md) twice, and checks the restored bytes and snapshots too. |
| `an_attachment_that_cannot_wait_out_a_long_lease_says_that_it_has_taken_effect` | `an_attachment_and_a_revocation_wait_out_a_lease_that_is_longer_than_a_request` | It required [the bug](../bugs/long-lease-outlasts-a-command.md). Both commands must now succeed. Its lease is 24 s instead of 40 s, since it waits that out, and it fails without the fix. No test has the words of `unconfirmed` any more. |
| `test_a_volume_is_deleted_after_an_attachment_whose_connector_was_never_stored`, an expected failure | the same name | It made a token with no record, which is also what a running VM has after an admin's reset, and that must keep its volume. It now ends Cinder's own manager half-way, and has Cinder's API delete the attachment. |

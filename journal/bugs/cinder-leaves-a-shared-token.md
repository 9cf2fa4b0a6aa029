# Cinder left a host its token when it had two attachments

## How it showed

A lead of an independent test of the drivers, which was then shown with Cinder's own manager. If both attachments of one host ended at once, or a forced detachment named that host, it could go on writing.

## Cause

The driver kept the token whenever Cinder had two records for the host. Cinder deletes a record only after the driver's call, and does not say which one is ending.

## Fix

The driver puts an id into each connector, which Cinder stores and passes back. It notes an attachment's end in that record, and fences the host once all have ended. A connector that matches no record is a forced detachment.
Counting the calls would not do: one attachment that is ended twice would cut a running instance off.

## The first fix cut instances off

An independent test of commit c5ded788 found that it noted the end before it had fenced the host. If the fencing failed, the note stayed, and a later attachment's end cut the running instance off.
A late repeat, whose record was gone, passed for a forced detachment. And as before, an attachment that Cinder had yet to store lost its token with the host's old one.

Now the calls about a volume take turns, and an end is noted only if another attachment goes on. Only a connector without an id can force a detachment. An end waits up to two seconds for the host's latest attachment to be stored.

## What remains

Two attachments of one host that both date from 0.2.0 have no ids, and are treated as before.

## Tests

`test_two_attachments_of_one_host_that_end_at_once_fence_it_but_one_that_ends_twice_does_not` and `test_a_forced_detachment_fences_a_host_that_has_two_attachments` fail without the fix.
`test_neither_a_failed_detachment_nor_a_late_repeat_of_another_ends_an_attachment` and `test_an_attachment_that_cinder_has_yet_to_store_keeps_its_token` fail with the first one.

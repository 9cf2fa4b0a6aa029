# Cinder left a host its token when it had two attachments

## How it showed

A lead of an independent test of the drivers, which was then shown with Cinder's own manager. If both attachments of one host ended at once, or a forced detachment named that host, it could go on writing.

## Cause

The driver kept the token whenever Cinder had two records for the host. Cinder deletes a record only after the driver's call, and does not say which one is ending.

## Fix

The driver puts an id into each connector, which Cinder stores and passes back. It notes an attachment's end in that record, and fences the host once all have ended. A connector that matches no record is a forced detachment.
Counting the calls would not do: one attachment that is ended twice would cut a running instance off.

## What remains

Two attachments of one host that both date from 0.2.0 have no ids, and are treated as before.

## Tests

`test_two_attachments_of_one_host_that_end_at_once_fence_it_but_one_that_ends_twice_does_not` and `test_a_forced_detachment_fences_a_host_that_has_two_attachments` fail without the fix.

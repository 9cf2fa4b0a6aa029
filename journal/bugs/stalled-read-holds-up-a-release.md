# A stalled read holds up its disk's release or switch-over

## How it showed

The disk's next host waits until the read's replicas are back.

## Cause

The drain before a release waits for every operation, although nobody wants the read's answer any more.

## What was tried

Nothing yet. Stalled reads should be withdrawn.

## Cost

None yet.

## Test

`a_stalled_read_does_not_keep_its_disk_attached_once_the_guest_has_gone`, which is expected to fail.

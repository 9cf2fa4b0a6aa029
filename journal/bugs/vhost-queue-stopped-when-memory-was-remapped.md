# A vhost-user queue stopped for good when the hypervisor mapped its memory anew

## How it showed

QEMU removed a region and added it again, and the guest's next request was never answered.
Found by the outside check of cdf07e0.

## Cause

The ring was read between the two messages, lay outside the memory, and counted as broken.

## Fix

A ring that lies outside the memory is neither read nor published to. A broken ring is tried again, from the same request, whenever the memory changes.

## Cost

None.

## Test

`a_ring_goes_on_where_it_was_when_its_memory_is_removed_and_added_again` and `a_request_whose_buffers_were_removed_is_taken_once_they_are_back`.

## Attack

The script fails on the old program and behaves on the new. Reading the fix found nothing.

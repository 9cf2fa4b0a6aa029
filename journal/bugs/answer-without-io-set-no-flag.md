# An answer without I/O did not flag a migrating guest

## How it showed

It was found by reading. A guest asks for its serial number during a migration, and gets no other answer on that device. Then the socket closes, as at a `yank`, and QEMU drops the marks of the written pages. The guest was served on arrival, although it could lack that answer.
Such an answer can also [trade places](../answers-out-of-order.md) with a request that still waits. Had the trade been lost, the destination would have answered one request twice and the other never. That was not staged.

## Cause

The gateway set its flag when a result came from the cluster. A serial number, a flush and an invalid request have no such result.

## Fix

The flag is also set before such an answer goes into the used ring.

## Test

*cluster* `a_guest_that_has_only_asked_for_its_serial_number_when_its_socket_closes_is_refused_on_arrival` failed before.

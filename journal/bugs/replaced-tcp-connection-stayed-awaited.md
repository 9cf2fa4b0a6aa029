# A TCP client that reconnected before the gateway saw the break stayed awaited

## How it showed

The client wrote on its new connection and closed it. The disk stayed held, and the next open elsewhere barred the host.
Found by the outside check of cdf07e0.

## Cause

The old connection's end put the address back among the awaited, and only a connection's first write took it out.

## Fix

A connection is not awaited if a newer one has written since its last request. And after any connection has ended, the next write of another counts as the comeback.

## Cost

None.

## Test

The story `a_client_that_reconnects_before_its_gateway_sees_the_break_releases_its_disk_as_it_closes`, with a mutant.

## Attack

The fix [released the disk of a client that was still there](hang-up-released-a-live-client-s-disk.md), which is mended. The script fails on the old program and behaves on the new.

# A gateway that stopped cut a large reply short

## How it showed

On SIGTERM, a client that was steadily reading a reply of 32 MiB was hung up on after 4 MB. A client that reconnects repeats the read. Found by a trial of clients, on real processes.

## Cause

A client that is to go was hung up on once it had no I/O under way and nothing could be sent. That is also so while its socket is full. `reconnect_on_growth` did the same.

## Fix

While the socket is full, the gateway waits for up to two seconds. That leaves one for detaching the disk, and a client that never reads is still hung up on.

Over TCP, a client that has sent further requests gets a reset, which can discard replies that the kernel has yet to send. It must reconnect and repeat what is unanswered in any case.

## Cost

A client that leaves a full socket unread, such as a hypervisor that is suspended, makes its gateway's stop two seconds longer.

## Test

*cluster* `a_gateway_that_stops_finishes_a_reply_that_its_socket_cannot_hold`. `a_client_that_does_not_read_its_reply_is_still_hung_up_on_when_its_disk_grows` shows the bound.

## Attack

On real processes, a trial stopped the gateway or grew the disk under clients, with and without a name, that read large replies steadily, slowly or never, or that vanished.
The steady ones got every reply that the gateway had begun, the slow and silent ones were hung up on, and the disk stayed held for each client that could come back. This used the Unix socket only.

# A process took another's socket when that one restarted

## How it showed

A node and a gateway on one host were given the same `socket`. The node went on without it, as [it now does](optional-listener-kept-a-process-down.md), and tried again every second.
When the gateway restarted, the node had the path within a second. The gateway never got it back, and its guests reconnected to a process of another name.

## Fix

A `socket` or `vhost_folder` that a live process has at five tries is left to it, until the next start. Status still names it.
Giving up at the first try would leave a gateway without its socket if its killed predecessor is slow to end. A taken port is still tried for ever, since any program may have one for a while.

## Test

`a_gateway_does_not_take_the_socket_or_the_folder_of_another_that_restarts`.

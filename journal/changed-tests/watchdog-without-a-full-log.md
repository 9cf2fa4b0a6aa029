# The watchdog's test hangs its worker in another way

`a_gateway_worker_that_hangs_triggers_the_watchdog` hung a worker by filling the log's pipe, which [no longer stops any thread](../bugs/unread-log-stopped-guests.md).
It now has `strace` hold that one thread in a system call. Its limits and its checks are the same.

## Review

By an independent reader, who ran nothing. It is as strict. Only one worker is traced, the test waits until it is, and both checks are unchanged.

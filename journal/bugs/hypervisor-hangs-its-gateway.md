# One hypervisor could hang the gateway of all its host's guests

## How it showed

It was a stated limit, which a review of the known bugs reopened. A hypervisor filled the event file for its interrupts, and cleared `O_NONBLOCK`. The worker's next interrupt never returned.

## Cause

A file that is passed over a socket shares its flags with the sender. A socket that lingers can block its closer likewise.

## Fix

An *interrupter* signals any of a gateway's threads whose turn has lasted 100 ms. The call then fails, and the gateway hangs up on that hypervisor.

| Other cure | Why not |
| --- | --- |
| Poll the file first. | The hypervisor can fill it in between. |
| Signal it through the kernel's AIO. | QEMUs can use up the host's AIO contexts, and a gateway could then not restart. |
| Signal it through io_uring. | That takes a ring for each queue, and gateways run where io_uring is forbidden. |

## Files on FUSE

No signal ends a wait for FUSE, and even closing such a file waits for its server. It was first concluded that only a process for each hypervisor would help. But a file can be examined while it is still in the socket.

A worker now peeks at a message with no room for files, which only tells it that there are some. A new thread then takes a table of descriptors of its own, peeks at the files, and admits only event files, sockets, and files that have seals.
`fcntl` and `/proc` say that without asking a file system. For any other file the worker hangs up, and Linux drops what is left in a socket without a flush.

Closing bad files on a spare thread would be simpler. But that thread would share the gateway's table, so the gateway's sockets and locks would outlast its end, and it could not be started again. That was only reasoned through.

## What remains

A hypervisor that repeats this holds the thread's other disks up for 100 to 200 ms each time.

A thread that has met a file on FUSE lasts until that file system answers or its server ends. Its disk gets no hypervisor meanwhile, and a gateway that has ended stays in the list of processes, so that systemd waits for its time limit.

## Cost

One more thread, which wakes ten times a second, and a handler for `SIGURG`. Each message with a file costs a short-lived thread, for which the worker waits. Guest memory on any other file system is refused.

## Test

*cluster* `a_hypervisor_that_makes_its_interrupts_block_does_not_hang_the_gateway`, and `as_root_a_hypervisor_that_passes_a_file_which_never_answers_does_not_hang_the_gateway`.
`as_root_a_gateway_that_was_passed_a_file_which_never_answers_ends_whole` is expected to fail.

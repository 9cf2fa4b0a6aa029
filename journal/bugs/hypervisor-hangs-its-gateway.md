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

## What remains

A hypervisor that repeats this holds the thread's other disks up for 100 to 200 ms each time.

No signal ends a wait for FUSE, and even closing such a file waits for its server. So no check of a file can help once it has been received. Only a process for each hypervisor would, which was not tried.

## Cost

One more thread, which wakes ten times a second, and a handler for `SIGURG`.

## Test

*cluster* `a_hypervisor_that_makes_its_interrupts_block_does_not_hang_the_gateway`, and the expected failure `as_root_a_hypervisor_that_passes_a_file_which_never_answers_does_not_hang_the_gateway`.

# Tests that changed with the probes of links

- **The simulator's check of stale requests** failed ten stories, because a drive echoes a probe under any epoch. It now lets an echo pass, as it does a refusal. An echo has no data, and counts in no quorum.
- **`a_guest_that_ends_while_its_gateway_s_attachment_is_on_its_way_takes_no_disk`** ceased to show its known issue. It releases an attachment and its withdrawal together, and the simulated network may swap them. The probes had changed that draw. It now releases them in order.
- **Interceptors drop probes,** and do not keep them, so that a story which waits for a held request is not woken by one.
- **The simulator's check of bars** failed seed 13 of `slow-resyncs`. One entry gave a disk to a barred host, and then renamed it. The check looked only for the new name, and now takes the old one too.

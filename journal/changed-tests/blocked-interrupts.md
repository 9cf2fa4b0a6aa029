# Blocked interrupts, and formatting

| Test | Why | What is as strict |
| --- | --- | --- |
| `a_hypervisor_that_makes_its_interrupts_block_does_not_hang_the_gateway` | As an expected failure, it wanted that hypervisor to be served on. [The fix](../bugs/hypervisor-hangs-its-gateway.md) hangs up on it. | The hang-up must come while the file still blocks, and the same worker must then serve a new connection. |
| `a_marked_disk_is_formatted_only_if_it_has_no_file_system` | [The mark](../bugs/csi-writes-what-it-should-not.md) now names its place. | Its last step is the first of `an_interrupted_formatting_is_repeated_although_the_disk_has_grown`. |

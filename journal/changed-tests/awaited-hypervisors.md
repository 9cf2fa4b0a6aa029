# Changed tests: awaited hypervisors

A hypervisor that has lost a connection now [keeps its disk until it ends](../bugs/one-close-releases-an-awaited-disk.md). Every local client of a story was a hypervisor.

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The stories `a_client_that_reconnects_before_its_gateway_sees_the_break_*`, `a_client_keeps_its_disk_when_the_gateway_hangs_up_on_its_last_*`, `a_guest_keeps_its_disk_if_a_late_write_*` and `a_destination_that_was_cut_off_loses_its_disk_to_*` | They failed. They required such a hypervisor's next close to release the disk, which was the bug. | Their client is a local program that is no hypervisor. Their steps and checks are the same. `a_hypervisor_that_has_lost_a_connection_*` requires the release when a hypervisor ends. |
| The stories `a_guest_keeps_its_disk_if_its_*` and `a_source_keeps_its_disk_although_its_gateway_has_hung_up_on_*`, two of each | They had not failed. But a hypervisor would now keep its disk without the rules that they check. | The same change of client, and no other. |

A review that had no part in the changes found these tests as strict as before.

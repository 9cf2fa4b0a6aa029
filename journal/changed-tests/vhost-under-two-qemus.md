# vhost-user-blk under QEMU 7.2, and saved VMs

| Test | Change | Why |
| --- | --- | --- |
| `a_guest_that_may_have_wrong_memory_is_refused_although_its_destination_s_gateway_has_restarted`, `a_replaced_guest_is_refused_although_its_gateway_restarts_just_before_it_is_loaded` | Before QEMU 8.2 they check for three seconds that the guest gets no answer, and await no refusal in the log. | [That QEMU](../bugs/qemu-7-2-outruns-the-gateway.md) never speaks to the gateway again. |
| `a_guest_has_all_that_it_has_read_although_its_keeper_and_its_gateway_are_killed` | It runs a keeper with the default options, and is no longer an expected failure. | The keeper of `paddock dev` is told to take that risk. |
| `a_guest_that_is_saved_while_its_gateway_restarts_is_restored` | It no longer waits for an answer during the save, and the restored guest must read on. | That answer was the bug. |

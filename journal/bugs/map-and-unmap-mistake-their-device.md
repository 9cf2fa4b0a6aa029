# `disk map` and `disk unmap` mistook their device

Found by an independent test of the connectors, under an emulated Linux.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `unmap` removed a device under a mounted loop device, whose cached writes were lost. | It saw only exclusive claims, and descriptors with the device's own path. | It also looks at loop devices, and compares devices by number, as a container's need. |
| `map A~TOKEN` gave disk B, if the token was B's. | The kernel gives the gateway only the token. | `map` and `unmap` first ask the gateway, by a Connect of their own whose host's name stands for the export. |
| `unmap DISK` left the device of a token that had ended. | It found devices only through the tokens that the cluster lists. | If it finds none, it removes the unused devices that have no listed token and whose gateway says that it has ended. |
| A read-only device gave `EIO` for good, once another host had opened the disk. | Its connection stayed fenced, and nothing made Linux reconnect. | The gateway has the host repeat the request, and hangs up. |

## The first fixes

`map` first looked the token up with the admin's credential. That left hosts without one unchecked, and failed on a host whose credential was revoked. `unmap` first read each unlisted device, and so waited for another project's stalled one.
An independent test of those fixes found both. The name could also have gone into the controller's model, but that has 40 bytes, and is part of a link in `/dev/disk/by-id`.

A later test of the drivers once saw `map` fail with "no device has appeared", beside another project's `unmap`. By reading, that took a mapping for dead while the kernel was still looking for its device.
It now asks the gateway about such a mapping too. The test has a made-up sysfs folder and gateway, and fails without the fix. The race itself was not repeated.

## Tests

`a_mapping_whose_device_has_yet_to_appear_is_dead_only_if_its_token_has_ended`, `the_gateway_tells_its_host_whether_a_token_is_for_a_disk`, `a_host_that_only_reads_is_made_to_reconnect_after_another_has_had_its_disk`, and in `cargo xtask platforms`, `a_device_that_is_open_under_another_name_is_not_unmapped_and_a_token_maps_only_its_own_disk` and `a_project_s_unmapping_does_not_wait_for_a_stalled_device_from_outside_the_project`.

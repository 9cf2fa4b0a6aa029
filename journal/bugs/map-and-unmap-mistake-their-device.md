# `disk map` and `disk unmap` mistook their device

Found by an independent test of the connectors, under an emulated Linux.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `unmap` removed a device under a mounted loop device, whose cached writes were lost. | It saw only exclusive claims, and descriptors with the device's own path. | It also looks at loop devices, and compares devices by number, as a container's need. |
| `map A~TOKEN` gave disk B, if the token was B's. | The kernel gives the gateway only the token. | With an admin's credential, `map` looks the token up. Without one, it still cannot tell. |
| `unmap DISK` left the device of a token that had ended. | It found devices only through the tokens that the cluster lists. | If it finds none, it removes the unused devices that have no listed token and fail a read. |
| A read-only device gave `EIO` for good, once another host had opened the disk. | Its connection stayed fenced, and nothing made Linux reconnect. | The gateway has the host repeat the request, and hangs up. |

## Tests

`a_host_that_only_reads_is_made_to_reconnect_after_another_has_had_its_disk`, and in `cargo xtask platforms`, `a_device_that_is_open_under_another_name_is_not_unmapped_and_a_token_maps_only_its_own_disk`.
The latter has an expected failure for a host without an admin's credential.

# A migration's old QEMU cannot quit after its gateway has restarted

## How it showed

An independent test of the clients restarted the source's gateway after a migration on NBD. The old QEMU then hung as it quit.

## Cause

QEMU flushes as it ends, and reconnects for that. Its key is revoked, and it takes the refusal for a passing failure until its `reconnect-delay` is over.

## An attempt

A flush has nothing to do, so 73283e61 offered hypervisors none. That cured the hang, but an independent test of it found two worse bugs, and 782aa4ee undid it.
Only that flush makes an idle QEMU reconnect before it is saved or ends. Without it, a replaced VM could be migrated to a destination over TCP and overwrite its successor's data, and a named VM that had stopped kept its disk.

Admitting the old source as a fenced connection was not tried. Its flush would succeed, so it could be migrated in the same way.

## Test

*cluster* `a_source_that_was_left_behind_quits_although_its_gateway_has_restarted` is expected to fail. `a_named_guest_that_has_been_idle_since_its_gateway_s_restart_frees_its_disk_as_it_quits` guards the flush.

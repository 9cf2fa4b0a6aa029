# Cinder gave a second instance a volume whose records were reset under the first

## How it showed

An independent test of the connectors suspected it, and Cinder's own manager then showed it. After an admin had reset a running instance's attachment, another host got a standby's token beside it.

## Cause

The driver took every attachment on a second host for a migration.

## Fix

It refuses if another host is connected that no record of Cinder's can stand for. That costs one more request for each attachment.
It does not refuse on the first instance's own host, or while that is not connected, as during its gateway's restart. Cinder's own copies have no record either, so refusing beside every such token was not tried.
`test_a_forgotten_instance_keeps_its_volume_on_its_own_host_and_while_it_is_not_connected` is expected to fail.

## Test

`test_a_volume_whose_records_were_reset_under_an_instance_is_not_attached_to_a_second` fails without the fix.

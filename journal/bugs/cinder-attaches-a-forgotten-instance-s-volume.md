# Cinder gave a second instance a volume whose records were reset under the first

## How it showed

An independent test of the connectors suspected it, and Cinder's own manager then showed it. After an admin had reset a running instance's attachment, another host got a standby's token beside it.

## Cause

The driver took every attachment on a second host for a migration.

## The first fix

It refused if another host was connected that no record of Cinder's could stand for. That left the first instance's own host, and every moment without a connection, as during a gateway's restart.
It also missed a reset of the volume's status alone, after which Cinder has records of both instances.

## Fix

A token's label names its instance, and every token of the volume must belong to the instance that is being attached. Connections no longer count.
A token that names no instance, as one from 0.3.0 or from Cinder's own copies, needs a record for its host.

A label of its own for Cinder's copies was built first, so that their call could be repeated. But Cinder's older API also attaches without a record, so two of its instances on one host would have shared that token. Now a call without a record is refused beside any token.
The cost is a forced detachment after a copy or a backup has crashed.

## Tests

These fail without the fix: `test_a_forgotten_instance_keeps_its_volume_on_its_own_host_and_while_it_is_not_connected`, `test_an_instance_keeps_its_volume_if_only_the_volume_s_status_was_reset` and `test_a_copy_that_cinder_has_no_record_of_keeps_its_volume`.
Three older tests migrated, or repeated an attachment, without any record, which Cinder never does. They now make the records.

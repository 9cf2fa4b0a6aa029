# A VM that had lost its disk got it back by migrating

## How it showed

A review of the known bugs listed it. `disk migrate` was refused only until another client had opened the disk. The old VM's destination then became the standby, and its first write took the disk from the rightful VM.

## Cause

A destination has a new key, and the cluster cannot see whose memory it receives.

## Fix

The API refuses `disk migrate` while the disk has a revoked key that is neither seen to have ended nor [called stopped](readmission-lets-a-replaced-guest-in.md) by an operator. Keys at the destination do not count, since no VM migrates to its own host.
The command first waits up to three seconds for a running gateway to report such an end. Before format 3, only the keys of a barred host count.

That first fix left `attachment create --standby` out. An independent test of the fix migrated a replaced QEMU with such a token, and it overwrote its successor's data.
Both commands now share the wait and the check. The drivers always ask for a standby, so a token is checked only if the disk has a guest on another host. A repeat that finds its token begins no migration, and passes.

An option that names the source was rejected, since scripts would not pass it.

## Cost

After a host has crashed, its former disks migrate only once it is readmitted. A VM migrates on to a third host only once the process that it left behind has ended.

## What remains

A free disk admits any new process, with no command. A VM that starts and one that receives an old VM's memory open it with the same bytes, so no process of Paddock can tell them apart.
The same goes for a token that is issued for the old VM's destination while the disk is free, and for an old VM that runs on after its host was readmitted.

The same independent test found two more ways past the check, for which no cure has been tried. A token that is taken away leaves no revocation. And revocations go by the disk's name, so a rename hides them.

## Test

*cluster* `a_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run`, which fails without the fix. `a_replaced_guest_does_not_migrate_to_its_disk_while_that_is_free` is expected to fail.

*cluster* `a_standby_token_begins_no_migration_while_a_guest_that_has_lost_the_disk_may_run` fails without the check of tokens.
`a_disk_is_not_migrated_while_a_guest_that_has_lost_its_token_may_run` and `a_renamed_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run` are expected to fail.

# A migration outlived its VM, and later let a second VM take the disk

## How it showed

Found by a tester of the clients, on real processes. A VM migrated, never wrote one of its disks, and was shut down. It was started again on its first host. A second VM on the other host was then let in, read blocks that changed under it, and took the disk with its first write.

## Cause

Only a write or `--finish` completes a migration. One that was left over ended when a third host opened the disk, but not when its source did.

## Fix

It ends when any host begins a new claim as the owner, the source too. A guest that only reconnects keeps its claim, and so its migration.

## Cost

Give `disk migrate` while the VM runs. If the disk is attached to a host and its VM starts only afterwards, or the VM closes and reopens the disk, the destination is refused until the command is repeated.

## Test

*sim* `a_migration_whose_guest_never_wrote_at_its_destination_does_not_let_a_second_guest_in_later`

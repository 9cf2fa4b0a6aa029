**Superseded by [keys](../keys.md).** What this file leaves open is no longer so.

# A migration outlived its VM, and later let a second VM take the disk

## How it showed

Found by a trial of the clients, on real processes. A VM migrated, never wrote one of its disks, and was shut down. It was started again on its first host. A second VM on the other host was then let in, read blocks that changed under it, and took the disk with its first write.

## Cause

Only a write or `--finish` completes a migration. One that was left over ended when a third host opened the disk, but not when its source did.

## Fix

It ends when any host begins a new claim as the owner, the source too. It also ends when the source's claim gets a new writer, which the first fix missed. A guest that only reconnects keeps its claim, and so its migration.

## Cost

Give `disk migrate` while the VM runs. If the disk is attached to a host and its VM starts only afterwards, or the VM closes and reopens the disk, or its proxy is restarted and it has no name, the destination is refused until the command is repeated.

## What remains

A new VM can have the old one's identity: the same address or proxy, or a name that is used again. If the source still awaits the old one, the new one passes for it, and the migration stays.
The gateways and the log then see just what they see when a migration fails, its guest reconnects, and the operator [tries again](../../docs/snapshots.md#live-migration): a client comes and goes at the destination, the awaited identity writes at the source, and a client opens at the destination.
The last must be refused in one case and admitted in the other. Two stories run those same steps, one for each demand.

## Attempts that failed

Three rules were built, and run against the stories of migrations and six more that were written for this. None was kept.

| The migration ends when | It cured | It broke |
| --- | --- | --- |
| the destination's last client closes while the source has no connected writer | Only the case in which the source's connection breaks first. The story that is expected to fail still failed, since its destination closes first. | A guest that had moved and not written could not restart at its destination: the disk was held for the killed source, or still attached to it. A look at the destination, while an idle guest had yet to reconnect to its restarted gateway, ended the migration. |
| a writer that is no process comes back to the source after the log has shown it absent, and the destination has had the disk open and closed it | The same case alone. The log shows no absence if the new guest comes at once, or before the old connection is seen to break. | Nothing in those stories. But by its rule, a look at the destination and then a longer absence of the source's guest end the migration. |
| the same, but at any new connection to the source, whether or not the log has shown an absence | Every case that was run, and the story that is expected to fail. | A look at the destination, and then a restart of the source's gateway, ended a named guest's migration. So did a reconnection before a second try. |

A look is one more client that comes and goes at the destination. So any rule that refuses the second VM in that story also refuses a migration after a look and a reconnection, although the source's gateway [may restart meanwhile](../../docs/snapshots.md#live-migration).
None of the three helps a migration whose destination was never opened.

## Test

*sim* `a_migration_whose_guest_never_wrote_at_its_destination_does_not_let_a_second_guest_in_later`, `a_leftover_migration_ends_when_a_new_guest_replaces_one_that_was_killed_at_its_source`, `a_leftover_migration_ends_when_a_new_guest_joins_a_reader_that_has_stayed_at_its_source`

For what remains: `a_failed_migration_can_be_tried_again_although_its_guest_has_reconnected` passes, and `a_leftover_migration_ends_although_the_new_guest_at_its_source_has_the_old_one_s_identity` is expected to fail.

## Attack

On real processes, the second VM was refused once the source's QEMU had closed, on the Unix socket and with a name over TCP. But the migration still survived, and a second VM took the disk, if the source's claim had never become empty. That happened when its named QEMU was killed and the hold ran out, when a reader stayed there, and when its QEMU behind a proxy had only read since a gateway's restart.
The first two are now fixed, and the third [remains](#what-remains).

On real processes, the second VM was now refused after a killed source and beside a reader that had stayed; the case that remains still showed. A trial also ran 22 proper migrations, on the Unix socket, over TCP, with a name and through a proxy, with gateway restarts and looks at the source. Only one differed from the earlier program: the destination could not take the disk after an unnamed VM's proxy was restarted, as the cost says.

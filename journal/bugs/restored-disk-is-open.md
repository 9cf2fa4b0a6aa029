# A restored disk lost its project, and was open to every gateway

## How it showed

A project's private disk was exported, removed, and imported by an operator. It came back with no labels and no limits, and a gateway that the project had never trusted read it. Giving it the label again did not make it private.

## Cause

A full backup held a name, a size and data. And only a project's own credential could make a private disk.

## Fix

A full backup, now of version 4, has its disk's labels, limits and privacy. One without them is restored as private. A diff is unchanged, since the disk that it is applied to has settings already.

| How the disk becomes private | Why not, or why |
| --- | --- |
| Import it open, and close it before the first write | Nothing makes a replica learn of the closing before it stores that write. A gateway that was broken into could read it there. |
| A new command that holds all the settings | Its every field would need checking against the caller, a second time. |
| **The event that makes a project's disks, for any caller who asks** | Chosen. The disk is private in the entry that creates it, and format 3 has that event. |

Labels go with the creation, and limits are set before the disk is finished. Both are ordinary commands, so a crafted backup can do nothing that its importer could not. A project's credential puts its own project in place of the backup's.

A disk that an operator had attached is closed even to its project's trusted gateways. So the import attaches it to its own gateway before it writes, and detaches it at the end.

An older backup's disk is in no project, so nobody can trust a gateway with it. From format 4 on, an import therefore opens its own disk anywhere, but only once, while that is empty.

## Cost

We overlooked the diffs that follow an older full backup, and the tests of old data showed it. They are refused at a standalone gateway until the operator has said who may open the disk.
Admitting every copy to a private disk without a project would have opened that disk to any gateway, which is the bug. So this stays, as a step of the upgrade.

Release 0.3.0 cannot import the new full backups, and says so. The API does not say who has set a limit, so one that an operator restores becomes the operator's, which the project cannot raise.

## Tests

All of *cluster* `backups::settings`, and `a_host_that_is_not_trusted_opens_a_private_disk_only_as_its_import_and_only_while_it_is_empty`.

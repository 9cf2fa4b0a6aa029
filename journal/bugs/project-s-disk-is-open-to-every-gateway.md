# A project's disk was open to every gateway

## How it showed

It was a stated limit, which a review of the known bugs reopened. A project's credential made a disk, and a gateway that had nothing to do with the project opened it by its name.
No driver runs `disk attach`, so one hypervisor that was broken into could read every volume of every platform.

## Cause

A new disk had `Access::Anyone`. A token kept other clients from opening it, but no gateway from asking the replicas for its blocks.

## Fix

A project's credential makes disks by the new event `PrivateCreation`, which gives them `Access::Private`. The replicas answer only a gateway that has a key on record for such a disk, is its migration's destination, or is trusted by the project.
Only those last two can put a key on record themselves. A snapshot's token shows its host that snapshot and the layers beneath it. Removing a host's last token fences it.

| Other cure | Why not |
| --- | --- |
| Such a disk begins detached. | A disk is attached to one host, but many read a Proxmox template. Every driver would need two more calls for each attachment. |
| Close every disk that has the label `project`. | Stopped VMs would be refused from the moment that the format rises, before which no trust can be given. Operators also use that label only for quotas. |
| A token makes the project trust its host. | One volume's host would get all the others. |

An independent test of the fix found that a gateway which was distrusted and evicted kept the snapshots that it had open, since an eviction ended only their tokens. It now ends every reader there.
It also found that the refusal of an operator's clone, which has no project, advised only trust. Such a clone stays private, since it has the project's data, and the advice now names `disk attach` too.

## What stays as it was

A disk that an operator makes, or that is older than format 3, is open to every gateway until it is attached. That is how a VM starts on any host with no control plane, which the product is meant to do.

## Cost

A project that opens disks by name must trust its gateways once, and so must the hosts that back it up. Proxmox's plugin does that itself, with up to three more commands for each activation.
A replica looks through a disk's keys for a read of a gateway that has not attached it. That was not timed.

## Test

*cluster* `a_project_s_disk_cannot_be_opened_at_a_gateway_that_it_was_never_given_to`, which was an expected failure, and `a_token_opens_a_private_disk_or_snapshot_at_a_gateway_that_is_not_trusted`; *membership* `private_disks.rs`.

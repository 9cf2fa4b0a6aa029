# The upgrade forgets a client that the old gateway could not see

## What happened

The gateway of d397aac3 ran in a PID namespace of its own, with two `qemu-io` as its clients: a disk's writer, and a snapshot's reader. It was killed, and the hold expired.
After the upgrade another host wrote the disk, and the snapshot was replaced by a later one of its name. The new gateway ran in the clients' namespace.

Both clients reconnected, and read the new data without an error. The writer then overwrote the other host's block.

## Cause

The old state knows all such processes of a host as one client, of which no key can be made. The upgrade dropped it, since today's gateway refuses a process that it cannot see.
But the changelog tells the operator just that, and one cure is to move the gateway out of its container.

Only the expired writer had been suspected. A snapshot's reader needs no expired hold, and the upgrade's check does not even refuse it.

## Fix

The upgrade bars the host from every export that such a client had, as it already did where the client had lost the export. Clients of that host that have a key keep their access.

| Option | Verdict |
| --- | --- |
| Refuse the upgrade. | The hold can expire while the cluster is being stopped, and the operator would have to start it all again for one dead VM. |
| Bar the host only once the export changes. | It needs a kind of key that stands for any process, in the product and for good. |
| Bar it at once. | Chosen. It costs one `gateway readmit`, which `paddock status` and the client's error name. |

Unnamed clients over TCP or behind a recognised proxy need no bar, since every gateway refuses them.
With the fix, both clients of the same run get `EIO`. The test is `a_client_that_the_old_gateway_could_not_see_does_not_pass_for_a_new_one`.

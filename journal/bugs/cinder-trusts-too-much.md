# The Cinder driver believed a revoked node, and let read-only attachments write

Found by a review of the stated limits, and then shown with a server that held a revoked node's credential, and with Cinder's own manager.

## A revoked node

The driver took the first answer of any node with a certificate of the cluster, which could so report a fence that had not happened.
Now it asks nodes who is revoked before each request, until two agree, as the `paddock` command does. That costs two more exchanges for each request.
A driver that knows fewer than three nodes still believes one alone.

Test: `test_a_revoked_node_is_not_believed`.

## Read-only attachments

Every attachment got a token that writes. Now one in the mode `ro` gets a read-only token.
Cinder also gives that mode to a volume whose read-only flag was set to False, and tells Nova to write it, so that one still gets a writer's.

The first attempt gave both sides of a live migration a read-only token, and the destination could not open the disk. Only one host can read a disk at a time. So the driver refuses the second attachment,
and an instance with a read-only volume can no longer migrate live.

Cinder does not tell the driver the mode if one call both creates and connects the attachment, as for a migration's destination. So an attachment beside a read-only one counts as read-only too.

Tests: `test_a_read_only_attachment_cannot_write_and_is_for_one_host_at_a_time` and `test_a_volume_whose_read_only_flag_was_cleared_can_be_written`.

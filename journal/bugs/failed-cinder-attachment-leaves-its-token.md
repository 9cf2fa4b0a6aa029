# A `cinder-volume` that died left its tokens

## How it showed

An independent test of the drivers killed `cinder-volume` after a token was made, and before Cinder had stored the connector. The volume was then available, but could not be reverted, re-imaged or deleted.
A `qemu-img` that outlived the service also made the volume's next image copy fail. Our test showed worse: its writes could land in that image, with no error.

## Cause

Cinder deletes an attachment that is only reserved without calling the driver. And the next image copy asked for a token under the same label, and so shared the survivor's.

## Fix

Before it makes a token, the driver gives each reserved attachment of the volume a placeholder connector for that host, and the state `attaching`. Cinder then calls the driver when it deletes one.
A placeholder counts as ended, so it keeps no token alive, and fences no host that has a true attachment. An attempt on another host first ends the placeholders of the last.

An independent test of the first version found that deleting a reservation fenced an instance which the older API had attached since. A placeholder's end now fences nobody beside such an attachment.
That version also left other reservations `attaching`. Each fence now clears its host's placeholders.

An image copy first removes any earlier one's token, and waits for that fence.

| Other cure | Why not |
| --- | --- |
| Remove each token that no record names and that is not connected. | A running VM whose records an admin has reset looks the same while it reconnects. |
| Store the true connector. | Cinder does not say which attachment it connects. The deletion of a wrong one would fence a running instance. |

## Cost

A failed attachment can be deleted only once `cinder-volume` runs again. Other reserved attachments of the volume show as `attaching` while a host has its token. An image copy takes about a heartbeat more.
Cinder's own copies and its older API have no such record. Their callers must end the connection, as with any driver.

## Tests

`test_a_volume_is_deleted_after_an_attachment_whose_connector_was_never_stored` and `test_an_image_copy_first_fences_one_that_has_outlived_its_service` fail without the fix. They run Cinder's manager and API in one process, and kill no service.
`test_deleting_attachments_that_were_never_connected_spares_the_instance_on_their_host` and `test_an_instance_that_has_its_volume_by_the_older_api_outlasts_a_reservation` guard against fencing too much.

# A Cinder attachment that fails half-way leaves its token

An independent test of the drivers killed `cinder-volume` after the token was made, and before Cinder had stored the connector. Cinder then deletes the attachment without calling the driver. The volume is available, but cannot be reverted, re-imaged or deleted.

It is open. The driver could remove each token that no record names and that is not connected. But a running VM whose records an admin has reset looks the same while it reconnects, and so does one of Cinder's own copies that is about to connect.
The cluster does not record whether a token was ever used. So the driver refuses, which loses nothing.

Expected failure: `test_a_volume_is_deleted_after_an_attachment_whose_connector_was_never_stored`.

# A tenant's writable Cinder volume got a read-only token

An independent test of the drivers cleared a volume's read-only flag, and attached it in the tenant's name, as Nova does. No write worked.

It came with [the read-only tokens](cinder-trusts-too-much.md). The driver read the flag from the volume that it was given, and Cinder hides it from all but admins. The driver's test had attached as an admin.
The driver now reads the flag as an admin, which costs one query for each read-only attachment.

`test_a_volume_whose_read_only_flag_was_cleared_can_be_written` now attaches as a tenant, and failed before the fix.

The same test wrote to a volume whose flag was set, by creating and connecting its attachment in one call. Cinder gives the driver no mode then. So the flag now decides wherever there is one.
Test: `test_a_read_only_volume_cannot_be_written_if_one_call_creates_and_connects_its_attachment`.

**Superseded in part by [a later fix](bugs/cinder-trusts-too-much.md).** A read-only attachment can no longer write.

# The Cinder driver

OpenStack could not use Paddock. The driver had to install beside an unpatched Cinder, and attach with unpatched os-brick. The options that lost were argued, and not built.

## Attachments

Cinder tells a driver the host of an attachment, and neither its instance nor its purpose. So a host has one token for a volume, and the driver always asks for a standby, which is the writer if there is none.
That is sound because Cinder allows a second attachment only for the same instance.

Two attachments on one host, as in a resize, share the token. The driver counts Cinder's records, and ends it with the last.

A read-only attachment gets an ordinary token. Paddock's read-only tokens work on one host at a time, so such an instance could not migrate.

Deleting a volume does not remove a host's token. That would clear up after a crash, but also cut off a VM whose volume an admin had reset to `available`.

## Images

Cinder's inherited methods attach the volume to their own host through os-brick. On a host that also runs the instance, that shares the instance's token and device, and the end of an upload would take both away.
So the driver copies over NBD under a token of its own, and uploads from a snapshot. That costs a sparse temporary file. It needs no NVMe driver, so the quick tests cover it.

## The client

Running the `paddock` program for each call would have brought its hedging and its check for revoked nodes. But Cinder often runs in a container without it. The client is 90 lines on the standard library.
It asks one node at a time, so a frozen node costs the first call two seconds.

## What the real components showed

The 20 chosen tests of Tempest's passed at the first attempt, in 160 s. Its test of uploads needs Neutron, so a test of our own covers that with Glance.
os-brick grows a device only if the connection's data has the device's path, which Nova adds. The test had left that out.
It was feared that os-brick would fail to flush a migration's fenced source, and so to disconnect it. It disconnects it.

# A running guest that had lost its disk was reported as ended

## How it showed

Seeds 95000038 and 95000426 failed with "v1 was released while a client still had it open, or could reconnect", just after the rules of [one writer](../one-writer.md) had come.
In both, a guest had lost a disk, the disk was removed, and the guest asked for its name again at the moment at which a new disk got that name.

## Cause

While its disk does not exist, a connection has its token as its key, without the process. It gets the full key once the disk is in the view, together with a copy of what the gateway knew under the short key.
The revocation names the full key, so that copy said that the client had lost nothing. The gateway took that for a client which had closed, and the cluster stopped watching for the end of its process.

## Fix

A connection that gets another key looks for that key's revocation, as a new connection does.

## Test

`a_running_guest_that_has_lost_a_disk_is_not_reported_as_ended_when_the_disk_s_name_is_used_again` failed without the fix.

# A reconnection with a dirty bitmap could release its disk, or get another snapshot's bitmap

## How it showed

A gateway restarted under a QEMU that had a dirty bitmap, and the bitmap's snapshot was removed. The reconnection was refused, and the disk was then free. Another host wrote it, the snapshot was taken again, and QEMU read the new data with no error.
If the snapshot was replaced while QEMU was idle, a block that had been dirty was reported clean. Both were found by a trial of clients.

## Cause

The front end looked the snapshot up by its name, after the core had admitted the connection. So the client had already counted as back, and its refusal as a close. Nothing tied it to the snapshot that it had.

## Fix

The core looks the snapshot up before it admits the connection, so a refusal leaves an awaited client awaited.
It refuses such a client a snapshot that is newer than its host's claim. It also refuses a client that still has a connection for another snapshot of that name.
A client counts as reconnecting for as long as it keeps a connection that came or wrote while it was awaited, or one that it opened beside such a connection.

## Cost

The state does not record a client's snapshot. So a reconnection is refused although the snapshot is the same, if that was taken while the host had the disk, as under a running VM.
A new program that gives no name is refused likewise, over TCP or a proxy, while a client from its address is awaited or has come back. That can be an earlier backup, or a VM for as long as it stays connected. A name cures that, and a new start does not.
The bitmap of a snapshot's export is never refused for this, since its base is older than that snapshot.

## Test

*cluster* `a_reconnection_that_is_refused_for_its_dirty_bitmap_releases_no_disk` and `a_client_that_reconnects_gets_no_dirty_bitmap_of_a_later_snapshot_of_the_same_name`, and `a_client_whose_other_connection_is_back_first_gets_no_dirty_bitmap_of_a_later_snapshot`.

## Attack

A trial checked 1,529 bitmaps, and found the cost for new programs. A program that reconnected its data connection first still got the later snapshot's bitmap, since that ended the wait for it.
The last sentence of the fix answers that, and has not been attacked. A client that [closes that connection first](one-close-releases-an-awaited-disk.md#what-remains) still counts as new.

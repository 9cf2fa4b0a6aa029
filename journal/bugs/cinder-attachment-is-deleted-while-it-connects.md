# A Cinder attachment that was deleted while it connected left its token

## How it showed

Outside testing stalled the cluster while the driver connected a reserved attachment, and deleted that attachment meanwhile. The volume was then available, but could be neither attached nor deleted.

## Cause

Cinder deletes a reserved record without calling the driver. The driver asked the cluster several times before it stored its placeholder, and made the token although no record was left.

## Fix

The driver notes the reserved records first, and refuses if they are all gone once the placeholders are stored. From then on a deletion reaches the driver.
A deletion that ends before the driver is called, or that has read its record just before the placeholder was stored, can still slip by. Neither window contains a wait for the cluster.

## Cost

Two more reads of Cinder's database for each attachment.

## Test

`test_an_attachment_that_is_deleted_while_it_is_connected_leaves_no_token`

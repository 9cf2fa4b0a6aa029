# A migration's destination was barred after the source's gateway had hung up on its own guest

## How it showed

Once, in [the check of the promises](../promise-checks.md) at `c1427ad`: `mix` with loss of power, seed 3601. The destination's new guest was refused for good.

## Cause

The run's logs show the order. The source's gateway hung up on all three connections of its guest within 20 ms, because they overwrote each other's data. The guest's reconnections were then refused, because the destination had the disk
in use: the source had released its claim. The destination's gateway was killed, its hold of 2 s ran out, and the source's guest opened the disk as a new client. That takes the disk from a destination, and bars it.

The bar was right, since the destination's client could have been a guest that had moved. The release was wrong. At that commit, the end of a connection that a newer one had replaced counted as a close, even if it was the client's last.

## Fix

None was needed any more. A later change, for single connections, counts the hang-up of a client's last connection as a break, so the client is awaited. The story below fails when that is undone.

## Cost

None.

## Test

*sim* `a_source_keeps_its_disk_although_its_gateway_has_hung_up_on_all_its_connections`, and for the bar `a_source_that_opens_the_disk_anew_takes_it_from_a_destination_only_after_its_hold`

## Attack

Staged in the simulator, beside a destination whose hold was over: the source's gateway killed twice under its idle guest, each time for longer than the hold; a broken connection; and a guest over TCP that is hung up on
because its gateway has lost its attachment. The destination was never barred. It was when the source's guest [closed its only connection by itself](cut-off-destination-is-barred.md), which is right.
Tests: `a_destination_that_was_cut_off_keeps_its_disk_however_the_source_s_idle_guest_loses_its_connection`, `a_source_that_hangs_up_on_a_guest_over_tcp_for_a_destination_s_read_keeps_its_disk`.

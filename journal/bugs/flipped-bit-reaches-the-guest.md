# A bit that flipped between two checks reached the guest

## How it showed

An independent review of the journal found it in [the entry on tags](../tags.md#flipped-bits). No run had shown it.

## Cause

Three stretches had no cover.

- A store checked a block's tag, and the replica took the reply's checksum later, perhaps after a commit. That checksum vouched for whatever had happened in between.
- The gateway dropped the checksum once it had resolved a read. The data could then wait without bound: for its repair, for a clone's base, or for the request's other pieces.
- Zeroes have no tag, so nothing covered their stamps. One that had flipped upwards would hide every later write of its block.

## Fix

Each new cover is made before the old one is checked.

- The store takes the checksum, and then checks the tags.
- A read's result keeps a checksum, which the gateway checks as it answers the guest. A clone's overlay and a partial write check their sources after they have taken their own. A mismatch gives `EIO`, and the next read starts afresh.
- Blocks without data have a checksum of their versions. Release 0.2.0 sends none and ignores it, so the two can run side by side.

Checking the tags a second time in the replica would have been shorter, but hashes every block twice.

## What remains

The front ends copy the data to a socket or to the guest's memory after the last check. NBD and virtio-blk carry no checksum.
Wherever the last check stands, a bit can flip just after it, and the gateway then does exactly what it does in a run without the flip. Only memory that corrects errors closes that.

## Cost

A gateway takes XXH3 of each read twice. A store also takes it of what resyncs and scrubs read.

## Test

`a_bit_that_flips_while_a_piece_waits_for_the_others_does_not_reach_the_guest`, `a_bit_that_flips_while_a_read_waits_gets_no_new_checksum` and `a_store_refuses_zeroes_whose_stamp_has_changed`.
The store's conformance suite demands a checksum of every answer. No test can flip a bit between the store's two steps, so none shows their order.

## Writes that wait

An independent review checked the argument under "What remains". It holds for the moment after whichever check is last, but it did not cover writes.
A write got its checksum only when its piece started, after any wait for the disk's limits or for an overlapping write. A bit that flipped meanwhile was stored on all three drives, under valid tags.

The gateway now takes the checksum as it cuts the request into pieces. For whole blocks that checksum goes to the stores, so nothing more is hashed. A partial write is checked once it has been copied into its block, or merged with another.
That hashes its own bytes two more times, and three more for each merge. Either way the guest gets `EIO`.

`as_root_a_bit_that_flips_while_a_write_waits_for_its_turn_is_not_stored` flips bits in a real gateway's memory, and found them on the disk without the fix. No test shows the check of a merge.

## The buffers of a connection

No proof excused the length of a wait in those. Whatever an NBD or NVMe connection keeps beyond one turn now gets a checksum: replies that the socket has not taken, requests that are not yet admitted, and the first part of a write.
Each is checked as it goes on. A reply's header may have left already, so a mismatch ends the connection, and the client repeats its requests.
That hashes large reads and writes twice more. Small ones seldom wait.

`as_root_a_bit_that_flips_while_a_reply_waits_for_its_client_does_not_reach_that` and `as_root_a_bit_that_flips_while_a_write_waits_for_its_second_half_is_not_stored` failed without it. No test flips a request that is not yet admitted.
`a_bit_that_flips_as_a_reply_is_handed_to_the_kernel_does_not_reach_the_guest` is the expected failure for what the proof covers.

# Over vhost-user-blk, a write that had been read and overwritten came back after the gateway was killed

## How it showed

`no_request_in_a_vhost_user_queue_is_lost_*` reported a stale read in 3 of 540 runs on a loaded machine. One run was traced. A zeroing was done, but waited in its queue behind a slower request.
In the other queue a read returned its zeroes, and a write of that block was acknowledged. Then the gateway was killed, and the block read as zeroes again.

## Cause

A queue answers in order, and a new gateway does every unanswered request again. So a write can take effect twice, and reads in other queues could see both.
It takes a guest that reads and writes a block while an earlier write of it is unanswered.

## Fix

A read is answered only after the overlapping writes that were begun before it, in whichever queue.

## What remains

A write still does not take effect exactly once, which would take a record of it in the stores. A read can still see its first run, and be answered before it, in these cases:

- The write was begun after the read, and ran before it. A read of over 2 MiB is done in parts, one after another. And a read that has to start again, for lack of space for example, lets waiting writes go first.
- The write's queue is not running. A hypervisor starts a new gateway's queues one at a time, and each is served at once. A queue that is stopped also releases the reads that waited for its writes.

The write is then still in progress, as it is for an NBD client that repeats a write. With one queue, the overwrite is answered after the write, so nothing comes back.

No fix was built. For the first case two were considered:

- Holding a read for writes that were begun after it can deadlock. Two queues each have a large read and then a write, and each read sees the other queue's write.
- Holding a write back until the overlapping reads are done makes a discard wait for a read that waits for the space which the discard would free.

A cure may be to do such a read again, after the writes that are ahead of it. For the second case, the gateway would have to know which queues the hypervisor has yet to start.

## Cost

Such a read waits, and holds up its queue. With more than 256 unanswered writes, every read waits for all but the newest 256. Each read is compared with the unanswered writes; the time for that was not measured.

## Test

`a_read_is_not_answered_before_a_write_in_another_queue_that_a_new_gateway_would_repeat`, and the unit tests of `AnswerOrder`.

`runtime/virtqueue/tests/repeated_writes.rs` has an expected failure for a read in parts, and one for a queue that has yet to be started.

## Attack

The tests in `repeated_writes.rs` drive two real rings and an `AnswerOrder` step by step, with a copy of the frontend's few lines that join them. A read that is begun after the write is held, whatever its size.
An acknowledged overwrite was undone in both expected failures. The read that starts again and the queue that is stopped were found by reading only, and have no tests of their own.
Also by reading: a read waits only for writes that were begun before it, so the waits form no cycle, and a stopped queue leaves nothing held.
A second reader came to the same conclusions. Numbers go on rising across a queue's stop, so no request is mistaken for another.

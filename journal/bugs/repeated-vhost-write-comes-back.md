# Over vhost-user-blk, a write that had been read and overwritten came back after the gateway was killed

## How it showed

`no_request_in_a_vhost_user_queue_is_lost_*` reported a stale read in 3 of 540 runs on a loaded machine. One run was traced. A zeroing was done, but waited in its queue behind a slower request.
In the other queue a read returned its zeroes, and a write of that block was acknowledged. Then the gateway was killed, and the block read as zeroes again.

## Cause

A queue answers in order, and a new gateway does every unanswered request again. So a write can take effect twice, and reads in other queues could see both.
It takes a guest that reads and writes a block while an earlier write of it is unanswered.

## Fix

A read is answered only after the overlapping writes that were begun before it, in whichever queue.

That does not make a write take effect exactly once, which would take a record of it in the stores. A read can still see the first time if a new gateway answers it before it has taken up the write's queue,
or if the read is over 2 MiB and the write was begun between its parts. The write is then still in progress, so the promises hold as they do for an NBD client that repeats a write.

## Cost

Such a read waits, and holds up its queue. With more than 256 unanswered writes, every read waits for all but the newest 256. Each read is compared with the unanswered writes; the time for that was not measured.

## Test

`a_read_is_not_answered_before_a_write_in_another_queue_that_a_new_gateway_would_repeat`, and the unit tests of `AnswerOrder`.

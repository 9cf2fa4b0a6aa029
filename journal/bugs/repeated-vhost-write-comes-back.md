# Over vhost-user-blk, a write that had been read and overwritten came back after the gateway was killed

## How it showed

`no_request_in_a_vhost_user_queue_is_lost_*` reported a stale read in 3 of 540 runs on a loaded machine. One run was traced. A zeroing was done, but waited in its queue behind a slower request.
In the other queue a read returned its zeroes, and a write of that block was acknowledged. Then the gateway was killed, and the block read as zeroes again.

## Cause

A queue answers in order, and a new gateway does every unanswered request again. So a write can take effect twice, with another write of the same bytes in between.
It takes a guest that reads and writes a block while an earlier write of it is unanswered.

## Fix

The first fix held a read's answer back until the writes that were begun before it had been answered. That missed a read of several parts, a read that starts again, a queue that is stopped, and a new gateway.
One rule has replaced it: **no request is begun while it overlaps a write that has been begun and not answered.**

- So nothing is written between two runs of a write. The second stores what the first did, and it no longer matters which reads have seen the first.
- A new gateway must know which requests had been begun. A queue begins them in order, so that is one number. It is kept in the used ring's `avail_event`, and stored before the request is submitted.
  That field belongs to the device, and survives a crash and a migration. Its own meaning, "kick me for this request", wants the same value.
- Nothing new is begun until those repeats have been, in all queues. A stopped queue's count too, until all queues are stopped: a guest that is reset may never start it again.
- Nothing waits in a cycle. All that is ahead of a begun write in its queue has been begun too, and a repeat never waits.
- A write does not overtake an overlapping request that waits, which could otherwise starve.

A mark in each request's element of the used ring was rejected. The answer overwrites it before the index moves, and a crash can come in between.

## What remains

A hypervisor may enable one queue before it has started the next. QEMU 10.0 was seen not to. That it did until 7.2 is from memory of its history, and was not tried.

In one run the guest has a second queue with a begun write, and the hypervisor has yet to name it. In another the guest uses one queue, as firmware does. A new gateway has seen the same messages and the same ring in both, and must serve the second.
The protocol's region for requests in flight could tell the two apart after a restart, but not after a migration, and not for a hypervisor that lacks it. It was not built.
With such a hypervisor, a read must still see the first run: before the other queue is started, or by having been begun before the write.

## Cost

A request that overlaps an unanswered write holds up its queue, where before only its answer waited. That includes a discard of bytes whose write waits for space. Guests' file systems do not send such requests.
Each request costs one more store into the guest's memory, and a look-up among the unanswered writes. The time for that was not measured.

## Test

`runtime/virtqueue/tests/repeated_writes.rs` has each of the four cases, a reset, starvation, and 2,000 random orders of requests, crashes and stops. What remains is an expected failure there.
`a_read_is_not_answered_before_a_write_in_another_queue_that_a_new_gateway_would_repeat` has real processes.

## Attack

The four cases were found by two readers of the first fix. Nobody else has tried to break the present one.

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

### A queue that is yet to be started

A hypervisor may enable one queue before it has started the next. QEMU 10.0 was seen not to. That it did until 7.2 is from memory of its history, and was not tried.
A new gateway then could not tell a guest whose second queue has a begun write from one that uses a single queue, as firmware does.

So each used ring now also notes how many other rings the guest uses. All are told of a ring when it is started, before it can begin a write. Nothing new is begun while fewer have been started than any of them notes.
The note's page is marked for a migration when the ring stops, since the hypervisor may not have shared its log when it was written.
A driver clears its rings when it sets them up, so a guest that is reset waits for no queue of its earlier life.

With event indices the count is in the high byte of the ring's flags, which such a driver has no reason to read. Without them a driver may compare the flags with zero, but must ignore `avail_event`. That then holds both numbers, a byte each.
A guest that declines several queues too [gets no notes](firmware-hangs-on-a-large-queue.md).

The protocol's region for requests in flight was rejected. It does not survive a migration, which repeats writes too, and a hypervisor may lack it.

## Cost

A request that overlaps an unanswered write holds up its queue, where before only its answer waited. That includes a discard of bytes whose write waits for space. Guests' file systems do not send such requests.
Each request costs one more store into the guest's memory, and a look-up among the unanswered writes. The time for that was not measured.

The specification wants a device to keep the flags at zero if event indices are used, and for a guest with several queues this one does not. Of real drivers, only Linux's and libblkio's were tried.
Without event indices, a queue has at most 255 requests under way. A hypervisor that starts fewer queues than before, with no reset between, is not served. Nor is a driver that leaves old bytes in a new used ring.

## Test

`runtime/virtqueue/tests/repeated_writes.rs` has each of the four cases, queues that are enabled one by one, a reset, starvation, and 4,000 random orders of requests, crashes, stops and starts.
`a_read_is_not_answered_before_a_write_in_another_queue_that_a_new_gateway_would_repeat` has real processes, and so has `writes_of_one_sector_in_all_queues_are_answered_after_a_single_kick`.

## Attack

The four cases were found by two reviews of the first fix. A third attacked the rule that replaced it:

- The queue that is yet to be started had been left open. It is closed as above, and the closing has had no attack of its own. Without it, its test and the random orders fail.
- No lost wake-up was found by reading. The test with a single kick was added. It also passes without the further turn after an answer, since the memory that is freed wakes the worker too.
- By reading, a stale or hostile `avail_event` makes at most the queued requests pass for repeats, which can misorder only that guest's own overlapping requests. With event indices, the field never passes a request that the guest must still kick for.
- The tests with a real QEMU guest on two queues pass, through restarts of the gateway and migrations. So do two of the audit's scenarios, whose hypervisor enables its queues one by one.

A fourth looked for guests that the count of queues would hang, by reading only, and found none. Firmware followed by a kernel, a kexec and a reset all stop every ring, which forgets the counts, and then set up new rings.
A processor that is plugged in changes no queue of a running device. The virtio specification has a driver zero its rings, so old bytes take a driver that breaks it. What particular drivers do is from memory, and none was run.

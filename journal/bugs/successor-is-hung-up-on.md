# A new connection over TCP is hung up on for what its predecessor has left behind

## How it showed

The audit's `nbd_over_tcp` failed once in four runs. A client closed with writes unanswered, the next from its address wrote the same block, and the gateway hung up. A client that does not reconnect gets an error from that,
whenever it first writes those bytes.

## Cause

A close waits behind unread data. If it arrived only after the next connection, the gateway went on to start the old writes, and [the rule for late writes](late-write-through-a-proxy.md) held them against the newer connection.

## Fix

An ended connection's unread writes are dropped while a newer connection has yet to write, as they always were if the close came first. On a busy machine, 13 of 4,292 successors were hung up on before, and 1 of 7,904 after.

## What remains

An old write that is started after the next connection has been opened, and before the close is seen. That looks just like a client that has failed over to its older connection, whose newer one must then not write those bytes.
The audit is unchanged, and can still fail for it.

No cure is safe. In both of these runs, one address opens A and then B, A delivers writes that are answered, and B delivers a write of the same bytes. A's close may arrive before that write or after it:

1. A's client has ended, and B is its successor. B's write should land.
2. One client has both. It sends a write on B, which the network holds up, and gives B up. It repeats the write on A, overwrites it there, has that answered, and closes. B's write must not land on that.

Until B's write is decided, the gateway sees the same bytes in the same order, if A's writes in the first run are those of the second. It cannot see whether A's client read its answers:
a close does not say so through a proxy, and a reset does not say which were unread. So it must not let B write. It could only wait or give an error, which are worse than hanging up.
Holding A's write back until A closes or B writes would stall every client that fails over. Clients that [name themselves](../../docs/ownership.md#names) fall under the same rule, if the successor gives the same name.

The proof leaves out one corner: A's close is seen after its write has started, but before the answer has been sent. B could then write those bytes safely. That was not built. It needs a record of each unanswered write in the rule that guards
acknowledged data, and would only shorten by one write's duration the time in which a successor is hung up on.

## Cost

A client with several connections loses the writes that it has sent on an older one and not waited for, if it closes that while a newer one has never written.

## Test

`a_client_over_tcp_is_not_hung_up_on_for_a_write_that_its_predecessor_has_left_behind`. What remains is in
`a_client_over_tcp_is_not_hung_up_on_for_a_write_that_its_predecessor_delivers_long_before_its_close`, which is expected to fail.

## Attack

Only read. A dropped write is never acknowledged, and every later one of that connection is dropped too, so no wrong answer was found. The cost is a little wider than stated above: a client that shuts down its sending side
and does wait for its replies is hung up on too. Any newer connection that may write and has not done so is enough for that, however long it has been idle.

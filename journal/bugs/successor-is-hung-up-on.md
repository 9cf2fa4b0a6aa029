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

## Cost

A client with several connections loses the writes that it has sent on an older one and not waited for, if it closes that while a newer one has never written.

## Test

`a_client_over_tcp_is_not_hung_up_on_for_a_write_that_its_predecessor_has_left_behind`. What remains is in
`a_client_over_tcp_is_not_hung_up_on_for_a_write_that_its_predecessor_delivers_long_before_its_close`, which is expected to fail.

## Attack

Only read. A dropped write is never acknowledged, and every later one of that connection is dropped too, so no wrong answer was found. The cost is a little wider than stated above: a client that shuts down its sending side
and does wait for its replies is hung up on too. Any newer connection that may write and has not done so is enough for that, however long it has been idle.

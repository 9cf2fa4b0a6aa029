# A request without `Paddock-Seen` that was held up on its way could hit newer writes

## How it showed

By reading, and then in its test: a roll-back that a program sent without that header, and that reached the node after a VM had written, discarded those writes.
The record does not say who found it.

## Cause

The node judged the request by the state in which it read it.

## Fix

A client has no keys until the node has answered its TLS hello, since there is no resumption and no early data. So the node notes its position before that answer, and judges the
request by it. Whatever happens after the request was sent is later in the log.

A connection takes one request. The position of the previous answer would not do for a second: a client may pipeline, or keep the connection for minutes.

The node may have been behind at the handshake, and the client may have seen the change at another node. So the refusal is a 503, and stays out of the log.

This is all that a node can know. A program that decides on a roll-back, and only sends or repeats it after a write, sends the same bytes at the same time as one that decides after the
write. Only `Paddock-Seen` tells those apart. A proxy that ends TLS has the admin's credential, and is such a program.

## Cost

A TLS handshake for each request. A request without the header can get 503 `held_up` from a node that was behind, and must be sent again.

## Test

`a_roll_back_that_names_no_position_and_is_held_up_spares_what_was_written_since` and `a_removal_that_names_no_position_and_arrives_late_is_refused_and_may_be_sent_again`.

## Attack

By reading only, and nothing broke. The position is noted after the client's hello and before the node's, the node issues no tickets, and a node without a view hangs up. One that is behind notes an earlier position, which only refuses more.
Every command of the API is judged by that position unless the header gives one, and the position names its era.

A network that holds up the handshake itself delays the sending, and so is the case that only `Paddock-Seen` covers. A program must send that header to be safe from every delay.

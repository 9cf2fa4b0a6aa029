# A request without `Paddock-Seen` that is held up on its way can hit newer writes

## How it showed

By reading, and then in its test: a roll-back that a program sends without that header, and that reaches the node after a VM has written, discards those writes.

## Cause

A node cannot tell when a request was made, unless the request says so.

## What was tried

The commands and the client library always send the header. For other programs the node goes by the moment at which it reads the request, and drops one whose connection has
closed. Going by the moment at which the connection was opened would refuse sound requests on connections that are kept open. Requiring the header would break every
existing client of `/v1`.

## Cost

None.

## Test

`a_roll_back_that_names_no_position_and_is_held_up_spares_what_was_written_since`, which is expected to fail.

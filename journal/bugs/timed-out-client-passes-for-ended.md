# A client that timed out passed for one that had ended

## How it showed

A tester's client over TCP closed its socket while a write was stalled, as at a timeout. The gateway recorded a close between requests, so a second client could use the token, and a migration was allowed although the replaced client ran. The tester dropped the reset that loopback sends at once.

## Cause

The gateway asked whether the connection was idle only after it had written the last reply.

## Fix

The connection notes whether a request was open when its stream ended. A reply that crosses the client's close in the network still looks like a close between requests.

## Test

`a_client_that_gives_up_on_a_request_keeps_its_token_from_clients_elsewhere`

# A repeated request gave a join token that outlived its expiry

## How it showed

An independent test of the operator's tools sent `POST /tokens` again with the same key, after the token had expired. The answer admitted an admin, while `token list` was empty.

## Cause

Only the serial came from the state. The expiry came from the clock, and the maker from the connection, at each copy of the request.

## Fix

The node signs the expiry and the maker that the state has. A token so ends at a whole second, up to a second sooner than before.

## Test

*cluster* `a_repeated_request_for_a_token_gets_the_first_token_with_its_expiry`.

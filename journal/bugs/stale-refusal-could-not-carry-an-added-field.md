# A replica panicked when its refusal carried an entry with an added field

## How it showed

The first event to get an added field was a gateway's report of its clients. Four of 100 seeds then ended with a panic in `Reply::encode`. No story did.

## Cause

A refusal for a stale epoch brings the entries that its peer lacks. Replies have the positional encoding, which refuses an added field that is set.

## Fix

Such entries travel in the numbered encoding, as a new kind of refusal on the wire. Leaving them out would have made the peer wait for the voters, and dropping the field would have given it another state.

## Test

`a_refusal_brings_an_entry_whole_whether_or_not_that_has_an_added_field`

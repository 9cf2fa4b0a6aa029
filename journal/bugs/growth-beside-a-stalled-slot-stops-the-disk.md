# A disk that grew beside one stalled request stopped altogether

## How it showed

An independent test of the clients killed two of six nodes, let one read wait, and grew the disk with `reconnect_on_growth` set. A read of a healthy slot still waited after 10 s.

## Cause

The gateway takes no more requests from such a client, and hung up only once all earlier ones had been answered.

## Fix

It hangs up after two seconds at the latest, and the client sends what is unanswered again. A superseded connection had such a bound already.
Its 250 ms were not used here, since a client gets two seconds to read a large last reply.

## Cost

The disk's other slots still wait for those two seconds. A request that takes longer is sent twice.

## Test

`a_client_with_a_stalled_request_is_still_hung_up_on_when_its_disk_grows`, which waited for two minutes and failed without the fix.

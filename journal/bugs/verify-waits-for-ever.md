# `paddock verify` waited for ever for the last requests of a scan

## How it showed

Found by a trial of the operator's tools, on real processes. A server never answered one of the last reads of the read-back, and `--timeout` had no effect.

## Cause

A scan's timeout applied only while it had requests left to send.

## Fix

It applies until the scan has ended.

## Cost

None.

## Test

`a_scan_whose_last_request_is_never_answered_fails`

## Attack

A trial ran the real program against the server that drops requests, with and without `--reconnect`. Both runs ended by themselves and failed, as they should. Nothing else was tried.

# A token could be made for a revoked gateway

## How it showed

A review of the known bugs found it. `attachment create` succeeded for a host that could never connect, and that token kept every other host from the disk.

## Cause

The command checked only that the gateway was known.

## Fix

It is refused as `host_revoked` if all the host's credentials were revoked, and it has neither joined nor started since. A revocation `--through` a serial does not count,
since the host may have a later credential that the log has never seen.

## Test

*cluster* `a_revoked_gateway_gets_no_token_that_would_keep_the_disk_from_other_hosts`.

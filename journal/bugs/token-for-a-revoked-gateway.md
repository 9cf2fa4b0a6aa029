# A token could be made for a revoked gateway

## How it showed

A review of the known bugs found it. `attachment create` succeeded for a host that could never connect, and that token kept every other host from the disk.

## Cause

The command checked only that the gateway was known.

## Fix

It is refused as `host_revoked` if all the host's credentials were revoked, and it has neither joined nor started since. A revocation `--through` a serial counts once the host is absent, if it covers every credential that the log knows.
A host that runs may have a later one that the log has never seen, so it gets tokens until it is reported gone, a lease after its connections were cut.
The revocation therefore returns only then, if it has covered every known credential. A host that is heard again has a later one. If neither happens within four leases, or 14 s, the command fails as `unconfirmed`.
Refusing its tokens at once would have shut out a host whose key was replaced by `credential issue`.

## Test

*cluster* `a_revoked_gateway_gets_no_token_that_would_keep_the_disk_from_other_hosts`, `a_running_gateway_whose_last_credential_was_revoked_by_its_serial_gets_no_token` and `an_absent_gateway_whose_last_credential_was_revoked_by_its_serial_gets_no_token`.

# The runbook for an expired credential could not work, and nothing warned of the expiry

## How it showed

`credential renew` needs a credential that has not expired. A cluster's credentials mostly expire together, and only a metric showed when.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

The runbook named the wrong command.

## Fix

It names `credential issue`, which needs neither the old credential nor a quorum. Heartbeats say when a credential has less than a month left, and status shows `CREDENTIALS_EXPIRING`.

## Cost

One more byte in a heartbeat.

## Test

`status_warns_a_month_before_a_credential_expires_and_the_runbook_replaces_one_that_has`.

## Attack

Only read. Status warns of the credentials of running hosts and of the admin who asks, so not of a host that is off or of another admin. The runbook replaces those afterwards.

If every node's credential has expired, no node answers `credential issue`. A subject that was once revoked then [needs its credential issued again](unused-credential-escapes-revocation.md#cost) when another node runs, as the command says.

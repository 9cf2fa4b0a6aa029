# A new key lifted an admin's limit

[A later cure](new-key-has-the-limit-of-the-first-credential.md) has replaced this one.

## How it showed

An independent test of the operator's tools followed the guides for an expired credential and for a change of key, on a project's credential. Each made the tenant an admin without a limit.

## Cause

`credential issue` and `token create` knew of a limit only through their options.

## Fix

Without `--project` or `--read-only`, both keep the limit that the cluster lists for that admin's name, and say so. `issue` goes by the file that it replaces, if there is one.
A refusal in `credential replace` would come too late, since the tenant has the token by then.

An independent test found that `issue` then leaves its own passing credential in `credential list`. 0c0734f3 cured that with a new parameter, which nodes of 0.2.0 refuse. Beside those, a tenant's new key had no limit again. So that commit was undone, and the lesser bug stays open.

## Cost

An admin whose limit is to go needs a new name. `issue` for an admin takes 3 s more without a quorum. It then knows no limit unless it replaces the old file, so the runbook says to give it again. The API takes its request as it stands.

## Test

*cluster* `an_admin_keeps_its_limit_when_it_gets_a_new_key` fails without the fix.

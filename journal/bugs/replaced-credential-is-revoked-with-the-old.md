# `credential replace` could print a revocation that covered the new key too

## How it showed

A trial of the operator's tools suspected it from reading, and the test below confirmed that the command accepted a token from before the old credential was issued.

## Cause

The new credential gets its token's serial. The printed revocation covers all serials up to the old one, and nothing checked that the new one was higher.

## Fix

The command refuses a token that is no newer than the credential, and leaves the file as it is.

## Cost

The operator needs a new token then. A credential that was issued by a fast clock and never used is ahead of new tokens too: use it once, or issue another.

## Test

`a_credential_is_not_replaced_by_one_that_its_revocation_would_cover`

## Attack

For a node and a gateway, a trial tried the same token again, an older one, and one from before a `credential issue`; all were refused. After a proper replacement, the printed revocation shut out the old key and left the new one working.
If the old credential was issued and never used, the printed command is refused, and says that it needs `--force`.

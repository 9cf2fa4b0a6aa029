# A new key had the limit of its name's first credential, or none

## How it showed

Outside testing followed the manual's steps for a new key. An admin that had once been unlimited became so again, and a name that had changed its project got the former one. A token from `POST /tokens` had no limit at all.

## Cause

[The first cure](new-key-lifts-an-admin-s-limit.md) looked the limit up in the command line alone, and took the first entry of a list that rises by serial. Its test had a name with one credential. And it kept the earlier limit only if no option was given, so `--read-only` lifted the limit to a project.

## Fix

`Scope::keeping` is the one rule: each limit that is not named stays. From format 5, `apply` makes a named token with that rule and the name's highest serial, and the node signs the token that the state has recorded.
The command line uses the same rule, since `credential issue` does not go through the log, and nodes in format 4 keep nothing. `issue` goes by the file that it replaces only if that has the highest serial.

Tokens that were made but never used do not count. A mistyped `--read-only` would otherwise stick to a name that never had a credential.

## Cost

A read-only admin can no longer be given the right to write under its name. Until the format rises, a token from the API still has no limit. A credential from `credential issue` that has never been used is unknown, and so lends no limit.

## Test

`a_token_for_an_admin_s_name_keeps_each_limit_of_the_latest_credential_that_it_does_not_name`, `a_new_key_has_the_limit_of_the_latest_credential_through_the_command_and_the_api`, and one more line of `an_admin_keeps_its_limit_when_it_gets_a_new_key`.

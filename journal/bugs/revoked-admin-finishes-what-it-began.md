# A revoked admin kept its power through what it had begun

## How it showed

It sent the head of a request, and the body after its revocation, and got a token. A token that it had made earlier also went on working.
Found by the outside check of cdf07e0.

## Cause

Revocation was checked only when the head arrived, admins' connections were never cut, and a token did not name its maker.

## Fix

A command names its caller, who is checked where it is applied. A read checks after its barrier. A token is made by a command, and names its maker, who is the caller of
each enrolment with it. A revoked admin's connections are cut.

## Cost

Tokens end when their maker is revoked, also when only an admin's old key is. The encoding of tokens has changed.

## Test

`nothing_that_an_admin_began_before_its_revocation_gives_it_a_command_a_token_or_a_credential` and `a_command_is_refused_if_its_caller_is_revoked_before_it_is_applied`.

## Attack

Reading found no route that gives a command or a token without the check in the log. But an admin [could keep its revocation out](revocation-is-kept-out-or-comes-late.md), which is fixed.

# After a clock had been wrong, a revocation revoked nothing, or no host could join

## How it showed

A token that was made under a fast clock gave a credential that `credential revoke` did not cover. After `token withdraw --all` under a fast clock, every new token
counted as withdrawn.
Found by the outside check of cdf07e0.

## Cause

Serials, and the ends of revocations and withdrawals, were readings of wall clocks.

## Fix

The state keeps the highest serial. A token gets a higher one, and a revocation or withdrawal covers all up to it. `init` gives serial 1. An admin's first request makes its serial
known. `credential issue` takes a serial above those that the nodes know, if any answers.

What remains is a credential that `credential issue` made under a fast clock, and [that was never used](unused-credential-escapes-revocation.md). `--through` now reaches it.

## Cost

An admin's first request takes one more commit. The state has a row for each subject.

## Test

`core/membership/tests/credentials.rs` and `a_credential_from_a_fast_clock_is_revoked_and_a_right_clock_can_still_replace_it`.

## Attack

A running gateway whose credential was issued under a fast clock outlived its revocation. [That is fixed](unused-credential-escapes-revocation.md).

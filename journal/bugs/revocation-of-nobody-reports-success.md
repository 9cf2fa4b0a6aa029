# `credential revoke` printed "revoked" for a mistyped name or role

## How it showed

`credential revoke node g1` succeeded, while gateway g1 went on writing.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

Any subject was accepted, and the cluster did not know its admins.

## Fix

The state records each subject that enrols or uses the API. An unknown one is refused, with the right role if the name has another. `--force` is for a credential from
`credential issue` that was never used. Withdrawing a serial above every token's is refused too.

## Cost

None.

## Test

`a_revocation_that_matches_nobody_says_so_and_changes_nothing`.

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

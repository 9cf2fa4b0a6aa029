# A token whose making a forced quorum had given up could not be withdrawn

## How it showed

Found by a trial of the operator's tools, on real processes. An admin's token was made while one node was stopped. The other two lost their drives, and the quorum was forced. `token withdraw --all` succeeded, and the token still made an admin.

## Cause

The withdrawal covers the serials up to the highest that the log knows, and the log had lost that one.

## Fix

A token that the log does not know admits nobody.

## Cost

Such a token is dead even if nobody withdraws it. Make another. Until it expires, its bearer can still add refused entries to the log.

## Test

`a_token_that_the_log_does_not_know_is_dead_once_all_are_withdrawn`

## Attack

On real processes, a token whose making a forced quorum had given up was refused, with and without `token withdraw --all`, and a new one worked. A token that was made before all six nodes were killed still worked afterwards. Nothing was found.

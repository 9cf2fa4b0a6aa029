# A diff from `export --quick` applied to the wrong base

## How it showed

A review of the stated limits listed it. Such a diff applied with success to any disk that agreed in the blocks that it replaced. The result was a disk that had never existed.

## Cause

The option left out the one read that gives a base its checksum.

## Fix

Every diff has the checksum of its whole base, and the option does nothing. Refusing it would only have stopped somebody's backups.
A diff that was exported so before cannot be checked: two sources that differ outside its blocks give the same bytes. `apply` refuses it without `--force`.

## Cost

A base that was never exported or restored is read once.

## Tests

`a_diff_that_does_not_fit_a_disk_leaves_it_as_it_was`, `the_diffs_of_an_earlier_release_still_apply_and_still_know_their_base`. The first had made its quick diff after an ordinary one, when the base had a checksum, so it had never tested the option.

## The idle option

Commit b91f196d removed `--quick`, which no longer did anything. Commit b2e1ad8b accepted it again, for scripts from before release 0.3.0.
We took that back: the manual of 0.3.0 does not offer the option, and code that only keeps old scripts running is debt. The changelog has the step.

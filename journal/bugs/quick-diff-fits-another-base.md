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

## The option was removed, and came back

Commit b91f196d removed the idle option, which stopped the backups of scripts that still passed it, and gained users nothing. A comparison with the commands of earlier releases showed that before release 0.4.0.
The option is accepted again, and `a_copy_that_names_its_disk_s_id_takes_no_other_disk_of_that_name` passes it.

# A node ended when it was out of descriptors for a moment

## How it showed

With a limit of 1,024 open files, idle connections used up the rest, and the next event ended all three nodes.
Found by the outside check of cdf07e0.

## Cause

The event log was opened for each write, and any error but `ENOSPC` was fatal. Its scrub took the same error for damage. Likewise one failed read
of a renewed credential, or of the boot id, was taken for the answer.

## Fix

A write of the log waits and tries again, and a scrub is left out. The folder stays open, so nothing needs a descriptor after the files have
exchanged their names. A credential is read again, and the boot id is read before any client comes.

## Cost

None

## Test

`a_node_that_is_out_of_descriptors_writes_its_log_once_it_has_some_again` and
`a_credential_that_is_renewed_while_its_node_is_out_of_descriptors_is_taken_up_later`. The boot id has no test.

## Attack

The log's thread was read for what it opens since. The notes stay open, and a ballast that cannot be opened is ignored. Nothing was found, and nothing was staged.

# An interrupted import left half a disk, or barred its own host

## How it showed

An import that lost its terminal left half an image under the disk's name. One that lost its gateway to a restart barred its host from the
name, so that running it again, as its message advised, was refused.
Found by the outside check of cdf07e0.

## Cause

SIGHUP was not caught. The clean-up removed the disk by force, which bars an absent host in case its VM comes back.

## Fix

SIGHUP is caught, unless the command was started to ignore it. A copy never reconnects, so it is never awaited, no disk is held for it and it
leaves no bar. If the clean-up cannot reach the cluster, the message says what may be left.

## Cost

None.

## Test

*cluster* `an_import_that_loses_its_terminal_or_its_gateway_leaves_nothing_in_the_way_of_the_next`, `an_import_under_nohup_outlives_its_terminal`

## Attack

A terminal that is lost can send SIGHUP twice: the shell passes one on, and the kernel sends another as the shell ends. A second signal ended the import at once, which left its disk behind, marked as unfinished.
SIGHUP no longer counts as one (`an_import_cleans_up_although_the_loss_of_its_terminal_is_signalled_twice`).

# `scrub` finds no damage on a drive that is opened again

## How it showed

Outside testing gave a drive with 32 rotten blocks errors for a moment, or a new capacity, during `paddock scrub`. The command exited 0, found nothing, and named no skipped drive.

## Cause

Each opening of a drive has a new replica, with empty counts. The command noticed only a new process, and named only the drives that were absent at its very end.

## Fix

The command fails with `scrub_interrupted` as soon as a serving drive says that it was not asked. Each answer also names the drives that it leaves out, and the command keeps all those names.
That covers a drive which is away during its node's scrub, and back before the other nodes have ended.

## Cost

The operator must scrub again after a drive has returned. `GET /self/scrub` has the new field `skipped_drives`.

## Test

`scrub_gives_no_all_clear_for_a_drive_that_is_opened_again_before_it_has_ended`, `a_drive_that_was_away_at_any_time_stays_named_as_not_checked`

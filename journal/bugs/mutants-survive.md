# Fifteen mutants survived

## How it showed

CI checked only that the mutants' patches fit. When it began to run them, 15 of 464 survived.

## Cause

The floor rule hid nine: their stories read at the gateway that wrote, which now refuses older data by itself.

## Fix

`cargo xtask ci` runs every mutant. Those nine also take the floors out, and their unchanged stories catch them again.

## What remains

Six are marked `survives`, and were not traced: `flattening_gives_up_corrupt_block`, `needless_drive_refuses`, `offered_entries_skip_the_fork_check`, `stale_move_notice_counts`, `transfer_skips_incoming_replica`, `voters_pass_no_newcomer_on`.
Taking the floors out changed nothing for them. A flattening's new wait for old copies probably hides the two about flattenings.

## Cost

The run took seven minutes on a busy machine.

# A resumed roll gave a mended command twice to one wave

## How it showed

A tester mended a mistake in `--exec`, and ran the roll again as its error advised. The interrupted wave was rebooted twice.

## Cause

The roll finished that wave with the new command, and only then forgot all nodes that were done, because the command had changed. The test of this case removed repeated names before it compared them.

## Fix

The nodes that have had the new command stay done.

## Test

`a_roll_with_another_command_reaches_the_nodes_that_an_interrupted_one_had_finished` no longer removes repeats.

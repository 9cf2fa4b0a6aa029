# A roll skipped the nodes that a failed one had finished, and said that it had rebooted them

## How it showed

Found by a trial of the operator's tools, on real processes. An upgrade failed in its second wave. The guide said to install the old package and roll again. That roll reported six nodes, and three still ran the new program.
A roll with another command, at any later time, skipped them too.

## Cause

The file of a roll's progress did not say which command it was about. A resumed roll counted the skipped nodes as its own, and the guide did not name `--restart`.

## Fix

The file holds the command. A roll with another one finishes the interrupted wave, and then reaches every node. With the same command it goes on, as promised, but names the nodes that it skips and does not count them.
Those include the nodes of the interrupted wave that are back already, which the trial that attacked the fix found to be missing.
It cannot know that a package has changed in between, so the guide's way back now has `--restart`.
The trial's script behaves with that flag, or with another command. Without either it still finds the new program running, on the nodes that the roll now names as skipped.

## Cost

Correcting a roll's command reboots its finished nodes again. The JSON output has a new field, `skipped`.

## Test

`a_roll_with_another_command_reaches_the_nodes_that_an_interrupted_one_had_finished` and `a_resumed_roll_does_not_claim_the_nodes_that_it_has_skipped`, and `a_resumed_roll_does_not_claim_the_nodes_of_its_interrupted_wave_that_were_back_already`. `a_roll_that_is_restarted_reaches_every_node_again` follows the guide.

## Attack

On real processes at 6634b685, a roll with `--restart` or with another command reached every node.
But after a roll that had failed in its first wave, a later one with the same command skipped that wave's nodes, named none of them, and counted them as rebooted. That is mended.
On real processes at 75304a6d, that roll named the two nodes as skipped, and did not count them.

# A roll takes a hang for a reboot, and has two zones down at once

## How it showed

A node hung for 7 s before it shut down. `roll` began the next zone, and a guest stalled for 15 s.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

`roll` compared the epoch of the node's last rejoin, and a node also rejoins after it was only reported gone.

## Fix

It compares the node's session, which only a new process changes. The API lists it.

## Cost

None.

## Test

`a_roll_does_not_take_a_hang_for_a_reboot`

## Attack

A node that restarted while the roll waited for its reservation passed for rebooted, and the next zone was told to reboot at once. The roll now reads the sessions just before it runs the command. Test:
`a_roll_does_not_take_a_restart_from_before_its_command_for_the_reboot`.

A process that restarted between the command and the host's reboot also passed for that reboot. The roll now asks each node for its host's boot id, and waits for a new one. That costs a request to each node, and
a command that restarts only the process now needs `--no-reboot`, or its first wave times out. A host that also runs another zone cannot be meant to reboot, so a cluster on one machine needs no flag. Test:
`as_root_a_roll_does_not_take_a_restart_of_the_process_for_its_host_s_reboot`.

A node that was away when its command ran could not be asked, and any new process of it counted. It must now leave the boot that it named when its wave began, and a wave does not begin unless all its nodes answer. Test:
`as_root_a_roll_waits_for_the_reboot_of_a_host_whose_node_was_away_when_its_command_ran`.

# A roll takes a hang for a reboot, and has two zones down at once

## How it showed

A node hung for 7 s before it shut down. `roll` began the next zone, and a guest stalled for 15 s.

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

A process that restarts between the command and the host's reboot still passes for that reboot, since the command may be meant to restart only the process.

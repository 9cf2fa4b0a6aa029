# A hypervisor that could not reach the cluster never finished booting, and `dpkg` hung on it

## How it showed

The gateway's start held up `multi-user.target`, and an upgrade of the package, for as long as the cluster was away. An upgrade also started a node
that the operator had stopped.
Found by the outside check of cdf07e0.

## Cause

The wait for the first view had no bound, and kept extending systemd's timeout. `postinst` started every enabled unit, and waited.

## Fix

After ten seconds the process reports that it is ready, says what it waits for, and feeds the watchdog. `postinst` starts units only after a removal.

## Cost

Guests that start with such a host find no socket yet, where they used to wait.

## Test

`a_gateway_that_cannot_reach_its_cluster_lets_the_boot_go_on_and_feeds_the_watchdog` and
`as_root_an_upgrade_starts_no_node_that_was_stopped_and_a_reinstall_does`

## Attack

`postinst` was read. An upgrade that is aborted leaves its mark in `/run`, so a reinstall before the next reboot starts no service. That errs towards starting nothing, and was left.

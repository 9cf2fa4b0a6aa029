# In a full cluster, writes waited for a zone that was just as full

## How it showed

The audit's `full_stores` failed once at 61990452, with seed 820275271. It kills a zone of a full cluster. Writes then waited for over a minute, and got no `ENOSPC`.
The gateway's log said that one replica was full, one had answered, and one was absent. The absent ones had 38.7 of 40 MiB, like those that refused. Eight more runs of that build passed.

## Cause

A write waits for an absent drive [unless that was full when it was last heard](write-fails-while-a-replica-with-space-is-away.md). The gateway forgot that a drive was full once it granted a reservation that another replica refused.
But that can be an overwrite of a block which the other replica has missed, and a full cluster has many such blocks. A story gives the same wait in that way. The audit's logs do not show which request made its gateway forget.

## Fix

That guess is deleted. Only the drive says that it has room again, with `DoneWithSomeRoom`. It does so with over 8 MiB left, or a quarter of a smaller store.

## Cost

A drive that has refused a write and has under 8 MiB left counts as full while it is away. Before format 3 drives do not send that reply, so this holds up to 256 MiB.
`a_write_waits_for_a_rebooting_replica_that_was_once_full_before_format_3` is expected to fail for that.

Status showed 2.1 MiB a second of copying throughout. We take that for the full replicas' repeated tries to fetch what they had missed, and did not change it.

## Test

`a_write_does_not_wait_for_a_full_replica_that_has_only_taken_overwrites_since` fails without the fix. With it, `full_stores` passed 13 times of 13, once with that seed.

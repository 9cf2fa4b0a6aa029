# A restart passes a reverted drive for complete

## How it showed

A review of the promises found it in the runbook of `ROLLBACK_SEEN`, which warned against a mere restart. No real process has shown it.

## Cause

A node is reverted with its memory, and no voter notices. A gateway sees the drive's watermark fall, and stops counting its answers, but only until the drive's next rejoin.
The node leaves notes that match its drive, so that rejoin counted as proven, and a read could return what the drive had before the revert.

## Fix

The leader logs the gateway's report as `RevertSeen`, and the drive's next rejoin is then unproven, as after a loss of power. That needs format 5.
The report names the rejoin that it is about. Otherwise the last heartbeat from before a restart would mark the drive again.

We did not take the drive's seats away, since a gateway may lie.

## Cost

A lying gateway can make every drive verify at its next rejoin. That takes the other replicas, so after a cold start its slots wait for an absent node, as after a blackout.

## What remains

Only the drive that the gateway names is marked, and a gateway names one at a time. A node that restarts before the gateway's next heartbeat escapes. Other gateways count the drive until it rejoins.

## Test

`a_restart_does_not_pass_a_drive_for_complete_that_a_gateway_has_seen_reverted` read the older data without the fix. Its first two versions passed even then: the drive had to make up for its watermark, and to catch up from the replica that lacked the write.

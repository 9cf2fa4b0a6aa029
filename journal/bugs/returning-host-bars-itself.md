# A host that had just returned was barred from its own disks

## How it showed

An independent test of upgrades and cold starts found it. A gateway died with its named VMs, and their hold ended. New clients opened those disks just as the gateway returned, and its host was barred from 2 to 11 of 60 disks, in 3 of 6 runs.
The upgrade from 0.1.0 did the same to hosts with busy guests, in 13 of 14 runs. Those VMs could not start again until `gateway readmit`.

## Cause

A host is barred if its client makes way for another while its gateway is absent. A gateway says hello only once it has a lease, but reported its clients at once. So its own report could find it absent.

## Fix

Until its hello is in the state, a gateway reports no key to which another client of its host might have to make way.

A gateway could hold back every report until then. But a node's own gateway is announced only with its drives, so its guests would wait for those. The first form also held back a running gateway that had been reported gone,
and `a_read_in_flight_fails_when_a_client_of_the_same_gateway_takes_the_disk_after_the_hold` then waited for ever. Such a gateway is absent as far as the voters know, and its host is still barred.

## Cost

Such a client waits for the hello. It is then treated like one that comes a moment later, and so is refused while the earlier name holds the disk again.

## Test

*sim* `a_returning_host_is_not_barred_by_its_own_client_that_comes_before_its_hello`.

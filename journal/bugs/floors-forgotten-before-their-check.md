# A gateway forgot floors that it had yet to look for

## How it showed

We found it by reading, when we asked what a delayed floor check could lose. It has not been shown on real processes.

## Cause

A gateway keeps 1,024 batches in doubt, and forgets the oldest beyond that once they are four sweeps old. A batch is for one disk and slot, so a few hundred disks are enough.
Two drives lose a write and stay down for four leases, while guests write to other slots. The sweep then dropped the write's batch, and the gateway withdrew its deposit, since no batch needed that. When the drives came back, every host read the older data.

A gateway also deposited watermarks only if it saw the slot stalled. One that heard of both absences and both rejoins in one view, and died during its check, left nothing.

## Fix

A batch that is owed a check stays for as long as its disk is attached. The watermarks are deposited whenever a check is due.

## Cost

Such batches no longer count against the bound over all disks. Each slot of an attached disk still has at most four. A check that needs no wait now takes two events, unless its writes are old and the voters have heard their drives.

## Tests

`writes_to_other_disks_do_not_push_out_a_floor_whose_check_is_waiting` and `a_gateway_deposits_the_watermarks_for_as_long_as_its_check_takes`.

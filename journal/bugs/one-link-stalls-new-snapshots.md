# One broken link between two nodes made reads of new snapshots wait for ever

## How it showed

A tester of the core found it, on real processes. Two nodes could not reach each other, and both stayed `Up`. A snapshot succeeded. On another host, reads of it, of its clone, and of the disk after a roll-back
got no answer until the link was mended. `paddock wait` succeeded meanwhile. With two zones cut off from each other, 8 of 9 such reads hung. No answer was wrong.

## Cause

A reconciliation must hear every replica that is present. It falls to one node, which keeps it for as long as it is present itself, even if it cannot reach one of them.

## Fix

None yet. Stop one of the two nodes, or mend the link.

## Test

`another_host_reads_a_new_snapshot_although_two_of_its_replicas_cannot_reach_each_other`, which is expected to fail.

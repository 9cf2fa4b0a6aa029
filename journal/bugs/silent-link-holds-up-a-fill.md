# A fill behind a silent link kept another drive from being filled

## How it showed

[An attack on the seats](../attacks-on-seats.md) found it by reading, and a story showed it. A returned to a vacant seat, and could not reach C. B then came back empty. Guests waited for as long as the link was broken, although B could have been filled from C.

## Cause

A slot has one move at a time. A fill makes way for another once it has failed five times, but behind a silent link it never fails.

## Fix

The leader calls such a fill off if the probes show a broken link between its drive and a holder, and none for the drive that waits. That one then has its turn.

We rejected two other rules on paper. If the drive took a long silence for a failure, two fills behind a very slow link could displace each other for ever. Turns by the clock would double the stall after two drives were wiped.

## Cost

None is known. Beyond twelve nodes, it needs the link to be in a sample.

## What remains

A node that reaches no other zone is levelled away once a snapshot or a consistency check must hear every replica, since no node could hear it. It cannot be filled until its links work. So one more failure stalls its slots, although gateways reach two replicas.
Keeping its seat would hold up the snapshot with no second failure at all.

## Test

`a_fill_behind_a_silent_link_makes_way_for_another_drive_s` fails without the fix. `a_node_that_only_gateways_reach_still_counts_as_a_replica_after_a_snapshot` is expected to fail.

# A voter helped to report a process gone while a copy of its drive granted it a lease

## How it showed

In a consensus test. The original heard nobody, and said so in its heartbeats. The leader did not hear one gateway either, and those two were a majority. The copy and the third voter renewed that gateway's lease meanwhile.

## Cause

[Only replies to heartbeats](copied-voter-grants-leases.md) named a boot. A voter's list of silent processes counted whichever of its hosts had sent it.

## Fix

A heartbeat names its sender's boot, and the list of a boot is dropped once the log has a later one. That is soon enough, since a leader [logs every boot that can vote](wiped-voter-forgets-a-boot.md) before any other event.
It acts on no verdict from before such an entry.

## Cost

A node's heartbeat is about twelve bytes longer, and a gateway's two. A report that falls just after a voter's boot comes up to one heartbeat later.

## Test

`a_voter_reports_nobody_gone_beside_a_copy_of_its_drive`

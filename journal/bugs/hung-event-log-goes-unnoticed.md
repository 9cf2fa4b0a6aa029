# A voter whose event log hangs counts as voting

## How it showed

The store was on one drive and the event log on another, which hung. Status was `ok`, and `maintenance begin` let a second voter of three stop. Nothing was ordered after that.
Found by the outside check of cdf07e0.

## Cause

Only the store and the data threads could stop a node's heartbeats, and a reply to Raft's heartbeat needs no write.

## Fix

The log's thread has a stopwatch too. If its drive keeps it waiting for a lease, the node stops its heartbeats, is reported gone, and is replaced as a voter.

Waiting for space is not counted. When every file system is full, that would end every lease, and with them all reads. [The leader notices that](voter-without-space-counts-as-voting.md) instead.

## Cost

A node whose log's drive stalls for over a lease leaves and rejoins.

## Test

`a_voter_whose_event_log_hangs_is_reported_gone_and_keeps_other_zones_from_stopping_as_root`

## Attack

Only read, for scrubs, shortages and the thread's end. Nothing was found.

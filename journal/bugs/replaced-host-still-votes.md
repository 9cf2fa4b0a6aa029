# A replaced process still voted, so two hosts of one name split the cluster

## How it showed

n3 hung, and a new host joined under its name. The old process woke during a partition, and both sides had a majority. Without a partition the two took the name from each other for ever.

## Cause

Raft knows voters only by name, and a process that saw a later rejoin of its name just rejoined again.

## Fix

- A member with no claim first has the older credentials of its name revoked, and votes only after a later entry. The former host is then refused with an alert of its own, and stops.
- A forced newcomer votes before that. But it has first heard from the voters with whole logs, and those ignore lower serials of its name from then on. They forget that if they
  restart before the revocation is committed, which is why the runbook still says to keep lost hosts off. That is a known issue; writing those serials into the log's frames would cure it.
- A process stops when it installs a later rejoin of its name by another process.

A copy of a running host has the same credential. Once the copy has rejoined, the original stops at the first entries that it gets. Until then both can vote.
That is [the same as a host that is reverted with its memory](voter-reverted-with-its-memory.md).

## Cost

A node with an empty log needs one more commit before it votes, and `credential revoked` then lists its name. A host that was replaced must join again to return.
There is a new event, and messages carry the sender's serial.

## Test

`a_host_that_was_replaced_does_not_vote_by_its_note`, `a_host_that_was_replaced_while_it_hung_stops_and_says_why`, and the consensus tests in `replaced_hosts.rs`.

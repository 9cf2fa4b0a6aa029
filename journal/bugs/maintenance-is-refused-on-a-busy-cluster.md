# `maintenance begin` is refused on a busy but healthy cluster

## How it showed

With ten runnable threads for each core, the test of the operator's guide was refused once: "the writes of the gateway g1 do not reach every node". Every node was up, and only slow.

## Cause

The command asked once, and a node waits only one lease for reports in which nothing is missing. A slow replica needs longer to get its hints, catch up and say so.
`roll` and `replace-drive` already asked again.

## Fix

`begin` shares the loop of `replace-drive`: it repeats a request that was refused as `replica_behind` until 15 seconds have passed. Each try is the same request, and is checked in full,
so nothing is approved that running the command again would not have approved. The time is not sent as `waited_ms`, so no gateway is disbelieved.

## Cost

A refusal for a replica that stays full or behind takes 15 seconds and up to one more try, where it took a lease. A cluster that is behind for longer is still refused, and rightly.

## Test

`only_a_replica_that_is_behind_is_waited_for_and_only_until_the_limit`, `maintenance_is_refused_while_another_replica_is_full_unless_it_is_forced`

## Attack

By reading only, and nothing was found. A repeat is the same request, and any other refusal ends the loop at once.

## Attack

By someone who had not written the fix, by reading:

- Each try has a key and a position of its own, and wants heartbeats that are newer than itself. So it gets neither the logged refusal of an earlier try, nor an approval from older reports.
- The loop cannot spin, since a node gives this refusal only after it has waited for heartbeats. A try whose outcome is unknown ends the loop.
- A hedged copy of a refused try must not reserve the wave behind the caller's back. It could, [if the refusal was long](long-refusal-is-not-logged.md), and the next try was then refused as reserved already. That is fixed.

# `maintenance begin` approves a reboot that stalls guests

## How it showed

With one replica full, or cut off from a gateway, status said `WRITES_MISSED` and `begin` said "may stop now". Guests then waited for the whole reboot.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

The check looked only at the replicated state, in which such a node is `Up`.

## Fix

`begin` also waits up to a lease for heartbeats in which no node of another zone is full or behind, and no gateway owes a hint or goes unheard. `--force` overrules that. `roll` disbelieves a gateway after the same time as `wait` does.

## Cost

A gateway does not say which node misses its writes, so stopping that very node needs `--force` too.

## Test

`maintenance_is_refused_while_another_replica_is_full_unless_it_is_forced`, `a_wave_is_advised_against_while_another_replica_is_full_or_misses_writes`

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

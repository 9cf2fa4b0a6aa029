# Killed readers that had named themselves shut other clients out

## How it showed

Found by an attack on [the fix that waits for such readers](named-reader-gets-another-snapshot.md), which caused all three.

1. A reader was killed beside a VM, and the gateway restarted later. Once the VM had shut down, the disk stayed held for good.
2. That VM migrated away, and its source was barred as a whole, although its gateway ran.
3. Among 100 killed readers of a snapshot, a live one that was idle over a restart was barred to make room.

## Cause

1. A claim said only whether *all* its clients were unreachable. The next gateway process took the dead reader for idle.
2. With only that reader left the hold ran, which was taken to mean that the gateway is absent.
3. The readers with the lowest hashes made room.

## Fix

A claim lists its unreachable clients first, in the order in which they went, and says how many they are. The next process takes that over. They make room in that order, and before any that may be idle.

A migration or a removal bars only the clients if their gateway runs and all have named themselves.

## Cost

A claim and a list of clients have one more field, in the event log and in control messages. A connection that breaks beside others costs one more event.

A live reader whose proxy stays away while about 80 more are killed is still barred. Readers that die unseen, while their gateway is down, look idle and keep their places longest.

## Test

*cluster* `the_hold_for_a_killed_reader_ends_although_its_gateway_has_restarted_since`, `a_killed_reader_does_not_keep_a_guest_from_migrating_back`, `the_readers_that_have_been_gone_longest_make_room_first`.

## Attack

On real processes at 75304a6d, a trial's scripts for the three cases passed.
Then 120 QEMUs, half of them named, lost their proxy and then their disk, by a migration, a cancel, a removal or a roll-back, while their gateway ran, was paused or was killed: none got back in, and a new guest could use the host wherever all had names.
In three random runs of named clients beside migrations and faults of gateways, no writer found its disk changed.

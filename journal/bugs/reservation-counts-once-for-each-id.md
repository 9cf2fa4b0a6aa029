# A waiting write reserved its space once for each id of its layer

## How it showed

Seed 73100008608, at 81fcd6f6, in an independent run of fresh seeds. A write of 2 MiB got `ENOSPC` from an empty store of 6 MiB.

## Cause

The write waited for a slow drive, and repeated its reservations. Meanwhile two snapshots were removed, and each coalesce gave the top layer another id. A repeat replaces only a reservation for the same object, whose name includes the layer.
So five reservations of 1 MiB stood for the two that were meant.

We first blamed the simulator's check, and then the file's growth. A test that repeated the reservations during a growth passed. Printing the store's ledger at the refusal showed the cause.

## Fix

A reservation or a write also ends one for the same place and stamp in any other layer.

## Cost

Two flattenings on one node that copy the same blocks into one slot at once share a reservation. One of them may then use a little of the reserve.

## Test

`a_reservation_that_is_repeated_under_other_ids_of_its_layer_takes_its_space_once`.

# A store that only recorded an epoch of an abandoned history passed for current

## How it showed

By reading, and then in a story. The store had served under entries that a forced quorum gave up, and status showed no loss.
Found by an attack on [another fix](forced-quorum-ignores-later-writes.md).

## Cause

A recorded epoch was only a number, which the forced log uses again. A store named its history only [when it rejoined or deleted](store-deleted-data-in-an-abandoned-history.md).

## Fix

The store records its node's last entry together with each epoch, in the same commit.

## Cost

About ten bytes for each recorded epoch. After a forced quorum that gives up a node's departure, every store that had heard of it is rebuilt, and two of them in a slot need `accept-loss`.
That was so before whenever the forced log had not yet reached the epoch's number. A forced quorum that gives nothing up costs no more.

## Test

`a_store_that_only_recorded_an_epoch_that_was_given_up_loses_its_seats`

## Attack

By reading: an epoch is recorded only after this process has rejoined, so the new record cannot replace one that has yet to be judged. Nothing was found.

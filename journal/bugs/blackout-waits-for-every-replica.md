# An operator is needed after a blackout from which a replica does not return whole

## How it showed

A review of the known bugs listed three waits. After a blackout, a slot's reads wait for `accept-loss` if one replica stays away or comes back empty, cannot read a page of stamps that differs, or had just been replaced.

## Cause

After a loss of power, nothing proves that a drive is not an old copy. So the two drives that return are unverified, and must hear the third.

## Why waiting is the only right answer

Take a slot with replicas A, B and C, and two runs that are the same up to a moment *t*.

1. A and C acknowledge a write, which B misses. Before the next heartbeat all hosts lose power. A returns with its drive as of *t*, B returns whole, and C stays off.
2. All hosts lose power at *t*. A and B return whole, and C stays off.

A, B and the voters have the same drives in both, and no gateway remembers anything. The first run has only one bad drive, so its read must not return the older data, and only C has the newer. So the read waits in both.
The same holds if C runs and cannot read the page with that write's stamp, since it may read it later.

If C returns empty, or was replaced after the write, the first run has two bad drives and has lost the write. Going on would then give older data with no sign, so an operator must still say that no drive is old.
One who knows that in advance can set `paddock recovery whole-copies accept`.

## Test

`waits_for_an_operator_after_a_blackout_from_which_one_node_never_returns`, `after_a_blackout_stamps_that_cannot_be_read_and_differ_wait_for_their_drive_or_for_the_operator`
and `a_blackout_before_the_first_commit_of_a_replaced_store_waits_for_the_operator_and_loses_nothing`.

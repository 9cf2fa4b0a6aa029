# After a blackout of 600 nodes the state grew fivefold, and one entry could hold up ordering

## How it showed

With 40,000 disks there were 1.4 million waits for a verifier. A snapshot of the state had 23 MB and not 4.7 MB, and one entry with 600 rejoins took a second or more to apply.
Found by an attack on the first draft of the rejoin rule.

## Cause

Each wait was an entry of a set, and a rejoin did not count towards an entry's bound on work.

## Fix

The waits of a slot are three bytes in one row. Rejoins and reports of verified slots count as work, so an entry holds about 27 rejoins at that size.
Measured on the state alone, in a release build: the snapshot grows from 5.0 to 6.4 MB. A rejoin took 5 ms of processor time and the health report 1.5 s, on a machine with three times as many
runnable threads as cores. A running cluster of that size was [measured later](blackout-swamps-the-voters.md).

## Cost

The state's encoding changes. If 600 nodes return in the same moment, their rejoins are spread over about 22 entries, at least 100 ms apart.

## Test

`a_blackout_adds_little_to_the_state_and_its_rejoins_count_as_work`.

## Attack

The rows were followed through handovers, replacements and removed disks by reading, with no finding. The test fails when rejoins count as no work. Its bound on the size fails when each copy's waits are padded to four bytes: the state then grows from 5.2 to 8.8 MB.

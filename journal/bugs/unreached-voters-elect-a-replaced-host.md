# Voters that a forced newcomer never reached elect the host that it replaced

## How it showed

In a consensus test of five voters. Two were cut off, a third was replaced, and a quorum was forced. The former host then returned beside those two, and they began a second history.

## Cause

Those three are a majority whose logs and notes are whole, and none of them has heard of the newcomer.

## What was tried

No fix was built. Nothing that those three have tells this from a failure of the other two voters, which they must survive. It takes a `force-quorum` beside voters that were not in fact gone.

## Cost

None.

## Test

`voters_that_a_forced_replacement_never_reached_do_not_elect_the_first_host`, an expected failure.

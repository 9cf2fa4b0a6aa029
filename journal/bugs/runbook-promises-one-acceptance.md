# A runbook said that one `accept-loss` is enough after a forced quorum

## How it showed

Found by the trial that checked every promise. Five of seven voters were replaced, and `accept-loss` followed `force-quorum` before every surviving node had rejoined. Some slots stayed stalled, and status asked for the command again.

## Cause

A node's slots become unverified only as it rejoins, and an acceptance rightly covers only what the operator saw.

## Fix

The runbook says to repeat the command if status asks. The programs are unchanged, so there is no cost and no new test.

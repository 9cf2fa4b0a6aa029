# Three mutants survived the new rules of ownership

## How it showed

`hold_cut_short`, `hold_never_ends` and `revocations_ignored` were caught at 627b9e52, and survived at 70891802. `every_mutant_names_a_story_that_exists` failed too.
[The five rules](../one-writer.md) had landed in between, in cb2dee51. The product was not at fault.

## Causes and fixes

| Mutant | Cause | Fix |
| --- | --- | --- |
| `hold_cut_short`, `hold_never_ends` | Their story was renamed, since the end of a hold no longer bars a host. The old name selected no test, and such a run passes. | They name the renamed story. |
| `revocations_ignored` | It made `Revoke` lead to `Unknown` in the table of states. A disk's loser used to be recorded from the state after the step. Now `note_losses` records it before the step, and either state only drops the attachment. | It takes the record out of `note_losses`. |

No story was changed, and no second guard had to be taken out.

## What remains

The table's `Revoked` still decides whether a snapshot's reader is recorded, in `step_readers`. No mutant breaks that.

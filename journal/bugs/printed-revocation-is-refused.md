# The revocation that `credential replace` prints is refused for an issued credential that was never used (open)

## How it showed

Found by a tester of the operator's tools, on real processes. A node's credential came from `credential issue`, and was replaced before the node had started with it. The `revoke --through` line that the command printed was refused with exit code 5. The old key works until `--force` is added, which the refusal advises.

## Cause

`credential issue` needs no cluster, so the log has not seen that serial. It looks just like [a mistyped one](mistyped-serial-spares-a-node-s-old-key.md).

## Test

*cluster* `the_revocation_that_a_replacement_prints_is_accepted_for_an_issued_credential_that_was_never_used`, an expected failure.

## Why it stays open

No fix was tried. Printing the line with `--force` would let a serial that is then mistyped report success again, which is worse than a refusal.
A real fix has the old credential prove its serial to the cluster, and that is a new step in the enrolment.

# The revocation that `credential replace` prints was refused for an issued credential that was never used

## How it showed

Found by a trial of the operator's tools, on real processes. A node's credential came from `credential issue`, and was replaced before the node had started with it. The `revoke --through` line that the command printed was refused with exit code 5. The old key works until `--force` is added, which the refusal advises.

## Cause

`credential issue` needs no cluster, so the log has not seen that serial. It looks just like [a mistyped one](mistyped-serial-spares-a-node-s-old-key.md).

## Test

*cluster* `the_revocation_that_a_replacement_prints_is_accepted_for_an_issued_credential_that_was_never_used`.

## Fix

`credential replace` names the old serial when it enrols, and the log records it if it is lower than the new one. The serial is not proved, since the old credential
may have expired. A false one only spares a revocation through that very serial its `--force`.

Printing the line with `--force` would let a serial that is then mistyped report success again. Printing the new serial less one would make that typing error pass too.

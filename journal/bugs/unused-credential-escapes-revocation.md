# A credential whose serial the log has never seen can escape its revocation

## How it showed

By reading, and then in the tests. `credential issue` made a gateway's credential under a fast clock. `credential revoke` printed "revoked", and did not cover its serial.

## Cause

A revocation covers the serials up to the highest that the log knows, or the clock's. The log learned of an issued serial only if an admin used it.

## What was tried

A node now tells the log of any higher serial with which a gateway or a node connects. That covers every credential that has been used.

One that was never used stays unknown. To cover every serial that the log did not draw would also kill those that are issued after the revocation, which is how an operator recovers without a quorum.

## Cost

A few entries of the log when an issued credential is first used.

## Test

`a_gateway_whose_credential_was_issued_under_a_fast_clock_is_revoked`. What remains is in
`a_credential_that_was_issued_under_a_fast_clock_and_never_used_is_revoked`, which is expected to fail.

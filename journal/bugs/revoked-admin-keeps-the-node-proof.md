# A revoked admin kept the proof for `force-quorum`

## How it showed

A review of [the journal](../admins-without-a-quorum.md) found it by reading, and a test with real processes confirmed it. Whoever had once had any node's credential, or only the header that it gives,
could force a quorum at a node that had missed the admin's revocation. Revoking that node's credential changed nothing.

## Cause

The proof was a keyed hash of a constant, under a secret that all nodes share and that never changes.

## Fix

The client signs its own identity, the method, the path and the body with the node's private key, and sends that with the node's certificate. The answering node checks both, and its revocations.
The body of `force-quorum` names the voters' processes, so a kept signature is of no use once those have restarted.

The same refusal told an admin without the credential to start the silent voters, even if none was silent. It now names `force-quorum` then.

## What remains

A node that has missed the revocations of both the admin and the node's key obeys whoever has kept both keys. It cannot tell that from the outage for which the command exists.
`a_node_that_has_missed_the_revocations_of_an_admin_and_a_node_does_not_obey_a_thief_of_both` is expected to fail.

## Cost

The old proof counts until the cluster has format 3. From then on, the command of 0.2.0 gets no full status without a quorum, and cannot force one.

## Test

`nothing_that_an_admin_has_kept_of_a_node_s_credential_forces_a_quorum`

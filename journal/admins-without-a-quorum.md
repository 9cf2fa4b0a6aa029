**Superseded in part by [signed requests](bugs/revoked-admin-keeps-the-node-proof.md).** A signature has replaced the fixed proof of a node's credential.

# Admins without a quorum

## The problem

A node that missed a revocation, and reached no voter that knew, [showed the revoked admin its last status](bugs/node-that-is-behind-answers-the-revoked.md),
and could take its `force-quorum`. Each voter searched its log for the caller, even the entries that were not committed. That still failed beside a lost log,
and could lock an honest admin out by a revocation that never took effect.

## The options

- **Refuse everybody without a quorum.** Then nobody can force one.
- **Connect with the node's own certificate.** The port would have to serve the admin API to a second role, and the connection would name no admin.
- **A local socket on each node.** A second listener, and the outage commands could ask only one node.
- **Prove access to a node's credential, in a header.** Chosen. The proof is an HMAC under the secret that all nodes share, so one host's file serves for every node.
  Whoever has that file could destroy any disk anyway, so no revocation needs to keep them out. The voters' search of their logs is deleted.

The proof never changes. An admin who once had a node's credential may have kept the secret itself, so a challenge would gain nothing. [A signature has since replaced it](bugs/revoked-admin-keeps-the-node-proof.md).

## The cost

From a laptop, `status` during an outage names only the silent voters, and exits with 4. Each request to `/self` costs a round to the voters, as most did before.

## Naming the voters that are given up

Where `force-quorum` says that it is not safe, the operator must now type the names of the missing voters. We also considered refusing `--yes` there.
That would break the documented recovery from destroyed voters in every script that has it, during an outage, so `--yes` stays.

## Tests

`a_node_that_is_behind_refuses_a_revoked_admin_what_needs_no_quorum` was an expected failure, and now covers every route that needs no quorum.
It took over `a_node_that_is_behind_and_alone_starts_no_scrub_for_a_revoked_admin`. `a_quorum_is_forced_only_with_a_node_s_credential` replaces the two
consensus tests of the deleted search, with the same faults on real processes.

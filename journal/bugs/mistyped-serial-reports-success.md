# A mistyped serial shut nobody out, and a token without a name admitted a second admin of one name

## How it showed

Found by a trial of the operator's tools, on real processes. `token withdraw` and `credential revoke --through` reported success for a serial that had lost a digit, and the token or admin went on working.
And the bearer of a token without a name could join as an admin who existed.

## Cause

The log kept only the highest serial, so only one above that was refused. The check of a new name looked at nodes and gateways alone.

## Fix

The log keeps the serial of every token, and every serial that a subject has enrolled or been introduced with. A withdrawal must name a token. A revocation that spares the latest credential of an admin or gateway must name an earlier one, or be forced.
An admin's name that has been used needs a token that names it.

## Cost

Eight bytes of state for each token and credential, and so a new encoding of the state.
Two gaps were closed later: [a node's serial](mistyped-serial-spares-a-node-s-old-key.md), and [a token whose making a forced quorum has given up](token-outlives-a-forced-quorum.md).
A gateway whose credential is from `credential issue` was at first not checked either. Its first connection now adds an entry to the log.

## Test

`a_withdrawal_or_revocation_with_a_mistyped_serial_says_that_it_has_shut_nobody_out`, `a_mistyped_serial_is_refused_for_a_gateway_whose_credential_was_issued_by_hand` and `only_a_token_that_names_an_admin_admits_another_host_under_that_name`

## Attack

On real processes, a trial withdrew tokens by serials that were off by one, after a restart of all nodes, and revoked an admin by a serial that had lost a digit. Each was refused, and so was a second admin under the founder's name.
The revocation that `credential replace` prints was accepted for admins, gateways and nodes, also where a gateway's or an admin's credential had been renewed or issued from the authority's file.
On real processes, a serial one too low was refused for a gateway with a credential from `credential issue`, after restarts of the gateway and of every node. One too high was accepted, and shut the gateway out.

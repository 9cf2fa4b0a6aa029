# A credential whose serial the log had never seen could escape its revocation

## How it showed

By reading, and then in the tests. `credential issue` made a credential under a fast clock. `credential revoke` printed "revoked", and did not cover its serial.
Found by an attack on [another fix](revoked-node-is-still-believed.md).

## Cause

A revocation covered the serials up to the highest that the log knew, or the clock's. The log learns of an issued serial only when it is used.

## Fix

A certificate also states its *basis*: the highest serial that the log was known to have reached when it was made. For a token's credential that is the token's serial. `credential issue` asks the
nodes, which needs no quorum, and puts 0 if none answers. A renewal keeps it.

A revocation of all a subject's credentials raises the highest serial, and refuses every lower basis from then on. No credential from before it can have a higher one, whatever any clock said. The lists of revoked nodes that admins
and gateways keep have that bound too.

The basis could not simply be the serial: hosts that replace a node one after another, without a quorum, need rising serials, and only the clock gives those.

## Cost

A credential that is issued while no node answers does not work if its subject was ever revoked. The command says so. Certificates, the state, a command's caller and the lists of revoked nodes each have one more number.

## Test

`a_credential_that_was_issued_under_a_fast_clock_and_never_used_is_revoked`, `an_admin_does_not_believe_a_revoked_node_that_shows_an_unused_credential_from_a_fast_clock`,
`a_credential_that_is_issued_after_a_revocation_works_and_can_be_renewed` and `a_revocation_spares_only_credentials_whose_maker_had_heard_of_it_whatever_their_serials`.

## Attack

`credential issue` took the highest serial that any node named. A revoked node that answered alone named a huge one, and the credential then outlived its own revocation.
Now a node that no second one confirms is believed only up to the clock, if the admin knows three voters (`a_revoked_node_that_answers_alone_cannot_have_a_credential_issued_that_escapes_revocation`).
To refuse it altogether would leave the last running node of an outage unable to let a once revoked name back in. So the lie still worked if the issuing host's clock was fast as well, until the credential was first used.

A second attack closed that. A node that answers alone now supplies no basis, which a subject that was never revoked does not need. If it says that the subject was revoked, the command refuses, and with `--force` believes it up to the clock as before
(`a_node_that_answers_alone_gives_a_credential_no_basis_unless_the_operator_says_so`). Only the operator can tell that node from the last honest one of an outage, or a fast clock from a right one. The cost is that flag.

Removing the flag was weighed again. Take an outage that leaves one honest node, and a lost voter whose name was once revoked. The runbook must then issue a credential for that name, on that node's word, or the cluster never has a quorum again.
A revoked node can send the same bytes, and the issuing host has no other source. So the flag stays, and `a_credential_that_a_liar_gave_its_basis_under_a_fast_clock_is_revoked` is expected to fail.

By reading: every link, command, renewal and request of the web page checks the basis. A token's maker is checked by its serial alone, which is enough, since the log records that before it makes the token.

That test was then seen to fail with a lone node believed again: the credential had the clock's time as its basis. Reading the fix showed nothing more.

# A flood of commands kept a revocation out, and a late one shut a new host out

## How it showed

By reading, and then in the tests. An admin who gave 4,096 commands while its revocation was on its way had that refused as too old. And a revocation that was held up, after
the operator had repeated it and let a new host in under that name, revoked the new host. `token withdraw --all` did the same to later tokens.
Found by an attack on [another fix](late-command-discards-newer-writes.md).

## Cause

A revocation of all serials needed the remembered outcomes, like any command, and yet no later command voided it.

## Fix

The state records when each subject last had all its credentials revoked. A revocation is refused only if that was after its caller looked, or if a quorum was forced since. Withdrawing one token is never too late, and withdrawing all
is void after another such withdrawal.

A late revocation that nobody has repeated still covers what was issued meanwhile. Otherwise a thief could void it by getting a credential.

## Cost

The state has one more row for each revoked subject. Of two revocations of one subject that cross, one is refused.

## Test

`a_flood_of_commands_does_not_keep_a_revocation_or_the_withdrawal_of_a_token_out` and
`a_late_copy_of_a_revocation_or_withdrawal_spares_the_token_that_was_made_after_it_had_succeeded`

## Attack

- A thief revoked somebody through the highest serial that the API allows. Every later token then had a higher one, and `revoke --through` refused it, so no key could be changed. The limit now rises with the log's serials
  (`keys_can_still_be_changed_after_a_thief_has_revoked_through_the_highest_serial_that_is_allowed`).
- Each revocation makes the voters drop the proposals that wait. In the consensus tests' cluster, a thief proposed 5,000 revocations a second, at the leader or at a follower, and its own was proposed at the same voter or another. That
  came through in all four cases, after 0.15 to 2.3 s. No bound is proved.
- By reading, a thief that voids its revocation with one of its own is revoked by that one.

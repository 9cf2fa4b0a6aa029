# A voter with an old drive recovered on the word of a host that had been replaced

## How it showed

In a consensus test. A voter answered a forced newcomer's survey, and then lost power and got an older drive. It recovered by a survey, which the former host answered. Later those two began a second history.

## Cause

A reply to a survey named no boots. So the voter could not learn again what it had forgotten, although the third voter knew.

## Fix

A reply names its sender's boot and newcomers, as Raft's messages do. The asker takes the newcomers in, and counts no reply of an earlier boot.

With three voters, the asker then needs the newcomer's own reply, and so knows its boot at first hand again.

## What remains

With more voters it can recover without that. It then has the boot only as [hearsay](revoked-node-lies-to-a-voter-that-is-behind.md), which it does not pass on, so a voter that the newcomer never reached can still count both it and the former host.
Passing that on would let a revoked node shut the voters out again. Waiting for the newcomer's word would need an operator whenever a node has begun a boot and then lost power for good.
Neither would be enough with an even number of voters, where no reply need come from a voter that heard the newcomer: the former host is in effect a second old drive.

It ends with the first commit that this voter hears of, and takes a `force-quorum`, an old drive after it, and a replaced host that runs again. So it belongs to [the known issue](unreached-voters-elect-a-replaced-host.md).

## Cost

A reply to a survey is about twelve bytes longer, and sixteen for each newcomer.

## Test

`a_voter_with_an_old_drive_does_not_recover_on_the_word_of_a_host_that_has_been_replaced`, and the expected failure `a_voter_that_forgot_a_forced_replacement_with_its_drive_does_not_help_to_elect_the_first_host`.

# One crash with an old drive gave a stale read, or lost an acknowledged write for good

## How it showed

A and B acknowledged a write that C missed. A crashed before its next heartbeat, and came back without the write. With B paused, another host read the older data. With B away
past its grace, or during a coalesce, the older data was copied and the last copy deleted. Status then reported three copies.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

A drive counted as checked if the voters remembered a heartbeat, which is only a lower bound. And it got a verifier only if C was *known* to be behind, although any write may be
missing on its third replica. Evidence that a drive went back can always be missing.

## Fix

A drive now counts only as far as it can prove that it is complete: see [the rejoin rule](../../docs/design.md#the-rejoin-rule). The voters' memory of heartbeats, the record of who is behind, and the special case for discards are gone.

No rule can answer after a blackout with one replica missing. The reachable drives hold the same bytes whether A lost a write or there was none. Telling a third party before each
acknowledgement would put the voters on the data path. Always resyncing from both others would stall on a loss of power during a zone's reboot. Letting a verifier that has lost its data verify
with what is left would need no operator for one dead drive, but would answer silently beside an unnoticed rollback.

## Cost

After a loss of power, reads wait for a replica that may have the last copy, and need the operator if it never returns or returns without its data. The README lists these waits.
Each departure or rejoin costs every node one small commit, and each turn of the data thread that follows a commit one write to a tmpfs. The store's format, `Arrive`, `Backfilled`, the reply to a heartbeat and the wire protocol change.

## Test

`right_after_one_node_lost_power_and_its_last_write`, `the_last_copy_is_not_replaced_from_an_old_drive_when_its_node_runs_out_of_grace`,
`a_coalesce_does_not_copy_from_an_old_drive_while_the_last_copy_is_away` and the other stories in `old_drives/proofs.rs`. Each step of the rule has a mutant.

## Attack

The rule was read against the code for kills, clean stops and notes at each stage of a rejoin, for moves before, during and after the loss, and for rebuilds and verifications that a second rollback undoes.
No stale read was found. With unproven drives counted at once, the stories of the move and of the coalesce fail, each on too few copies of an acknowledged write.

No story covered a verifier that hands its place to another node. `an_old_drive_waits_for_the_replica_that_has_taken_over_the_last_copy` now does, with a mutant.

The simulator's excuse for a write that both drives have lost also counts a drive whose node has yet to rejoin, although that loss may still be noticed. That was left, since its count of copies can run at such a moment.

Of the fresh seeds, two still fail at `00da9170`. [Neither is a wrong answer](../fresh-seeds.md#15000-seeds-at-9870e01-and-00da9170): one meets a stated limit, and one a wait that the rejoin rule demands.

The scripts that first showed the stale reads and lost writes pass, with notes and without.

# A quorum can serve the last epoch for a whole cut, and no answer is wrong

*From format 5 on, [pledges](pledges.md) end such a quorum's leases. This entry holds for format 4.*

## The question

A quorum that is cut off between a barrier and its epoch serves the last epoch. A lease used to bound that time. Since [grantors](grantors.md) renew leases without the voters, it has no bound if most of them are cut off too. Can a guest get a wrong answer by that, or lose a write?

## When it happens

The cut must begin after the grantors have settled the barrier, and before they have the epoch. It must also be complete. A reply counts for a lease only once its receiver has installed every position that any reply has named, so one reply from the other side ends that node's service within a lease.
We first staged a cut of the log alone, and expected both sides to keep their leases. The old side stalled.

## Why no answer is wrong

No step uses the length of the cut.

1. **The old side stays one epoch behind.** The next epoch waits until most grantors have settled its barrier, and they do not have it. `tools/model/src/silence.rs` checks that with grantors that lag for any time.
2. **Quorums of two epochs in a row meet.** Take an operation of the new epoch on some slot. Its quorum shares a replica with every old quorum of that slot. Such a replica answers only once it has installed the epoch, and refuses the old one from then on.
   So every write that succeeds under the old epoch has reached that replica first, and the new operation sees it.
3. **The same holds for generations.** A second guest on the new side has a later generation, which a replica must install before it answers. So in each slot all the first guest's writes come before any of the second's requests.
4. **Nobody is told that the first guest has stopped.** A take-over is confirmed only once most grantors have settled it, and the command says so until then.

The model of one block checks steps 2 and 3. It has no leases at all: a drive serves under whatever it has installed, for ever. Its test now also demands that over 1% of its 20,000 runs end an operation under an epoch that the log has left.
The story `a_quorum_that_serves_the_last_epoch_with_most_grantors_loses_no_write_to_a_guest_of_the_next` shows all four steps in the product's code, over twelve leases. It passed with no change to the product.

## What is left

The first guest goes on in the slots of its side although the log has taken its disk. An operator who starts a second VM after a take-over that was *not* confirmed has two VMs running, as after any such take-over.

## Why it is not cured

The old side gets the same messages as if the voters had died just after the barrier, with no epoch committed. It must serve then, or the voters' death would stop every guest.

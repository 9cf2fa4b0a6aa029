# `accept-loss` ended the wait for a verifier that ran and still had the write

## How it showed

Found by [fresh seed](../fresh-seeds.md#beside-the-last-fixes) 540002327 of `late-rollbacks`, at 89268781. n5 was away and [excluded](../exclusions.md). n6 and n7 acknowledged a write, and n7's drive lost it unnoticed.
Later n6's drive went back too, but only to just after the write. That was noticed, so the slot waited for the operator. After `accept-loss`, n5 and n7 counted as whole with the older data, and neither asked n6.

## Cause

A verifier that has lost data normally goes on verifying with what it has left. But beside an excluded replica [the slot's data counts as lost](exclusion-rules-out-the-last-copy.md), and that path ended every wait.
It counted on a read hearing a rebuilt copy. Two trusted copies answer without one.

## Fix

If only one replica is untrusted and none is `Out`, the other two go on waiting for what it has left. By reading, that also covers a slot whose data counts as lost beside a replica that is left out.

This brings in no data that was kept out before. The untrusted copy was kept, and its rebuild keeps the higher stamp. The slot's clients are cut off as before.

## Cost

After such an acceptance, reads wait until the untrusted replica has answered. If it goes `Out` first, they need a second `accept-loss`. No format or protocol changes.

## Test

`an_accepted_loss_beside_an_excluded_replica_keeps_a_write_that_the_untrusted_drive_still_has` fails without the fix, with the seed's message. The mutant is `accepted_loss_skips_the_untrusted_verifier`.
With the fix applied to 89268781, the seed takes the same course up to the acceptance, and no longer fails. It is checked only in part.

## What remains

In a first form of the story, the second drive came back, went back and came back again before the first had rejoined. Its copy of the write was then gone before the operator was asked.
By reading, it emptied the slot, since the first still counted as whole. That takes two drives that go back, and ends as in [the second limit of promise 7](both-drives-lose-a-write.md#with-accept-loss). We tried no cure.

## Attack

A trial staged the case on 13 real nodes. The earlier program read the older data, and this one the acknowledged write. In 12 scenes the untrusted replica was then restarted, hung, removed or wiped, and the operator always had a way on.
Not tried: a replica that is left out, and a drive that is really full.

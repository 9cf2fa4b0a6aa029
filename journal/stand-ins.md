# Stand-ins: one more failure during a wave

## The problem

While a wave was down, its slots had two replicas and no slack. At 600 nodes one more crash stalled 0.73% of the disks until a host returned, and a limping host slowed them all.

## The rule

[The design](../docs/design.md#the-stand-in-rule) states it. A vacant seat had no write that the other two lack, and neither has an empty drive that has just been given that seat. So reads, fills, verifications and the pick among damaged versions need no new case.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where is it recorded? | In the slot's row. Computed at each look-up. Or in a table of its own. | A table, and the row stays vacant. Placement and the balancer then go on seeing home drives. A computed one could change beneath acknowledged writes. |
| How does the home drive return? | By one fill, as to a vacant seat. Or in two passes. | Two passes. With B down, one fill's joint quorum needs A from the epoch of its rejoin, before A has logged its boot, has any link, or has compared an object. The price is one more report and epoch. |
| Is it a replica during the levelling? | No, so that the quorum is B and C, as for a vacancy. Or yes. | Yes. The first version said no, and a B that limped would have held up guests for each try of eleven seconds, beside a running A. |
| What if it restarts? | It catches up or verifies. Or it is levelled away. | Levelled away. Either resync would copy the whole slot. It stays an unverified holder until then: as a lost seat, it would make a blackout during a wave need an operator. |
| What if the home drive goes `Out`? | The stand-in resyncs and becomes a holder. Or it is levelled away, and an ordinary move follows. | Levelled away, which needs no new kind of move. Its copy is then a cache for that fill. |
| How is the space given back? | After an offer, like any old copy. Or at once. | At once, if the home drive has just relieved it. An offer compares every run that it has with all three holders, and that fill has already asked it for whatever was damaged. |
| What if a stand-in and one holder are left, and one is unverified? | The operator vouches for both. Or the slot's data counts as lost. | Lost, so its guests are cut off. The stand-in may never have discarded its old copy. |

## Wrong guesses

- **A stand-in may stop at 90% of its drive, as a move does.** In a full cluster a read of an unclean disk then had no second replica for its new stamp. The limit now spares unclean disks.
- **An accepted loss leaves only seats that lead to the target.** It now seats the stand-in, and the balancer did not look at the slot again. That was most of the 20 failures in the first 2,339 seeds.

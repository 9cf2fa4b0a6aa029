# Levelling: doing without an absent drive

## The problem

A dead gateway may have left a write on A alone. While A is away, reads must rule that out without copying all that they read.
[Exclusions](exclusions.md) did so by a record for each disk, and left A's copy in the slot. A came back by merging, so every reader, resync, transfer and override had to know of the record.
Ten bugs in [the list](bugs/README.md) have an exclusion in their title, and three known issues remained.

## The rule

[The design](../docs/design.md#the-levelling-rule) states it. A loses its seat once the other two are equal, and returns by a fill. Nobody needs to know what A has, so nothing is left to guard.
It works for a slot and not for a disk, and replicas do it and not gateways. So it also serves a drive that has lost power and waits for an absent one, and a hostile gateway has no part in it.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who opens it? | The departure's own entry; or the balancer, from the state. | The balancer. A departure cannot cover slots that come into use later, nor retry. It costs one epoch more. |
| What does the event name? | Slots, as moves do: 13 bytes each, 500 kB for a wave. Or drives. Or nothing. | Nothing but exceptions. The state knows which slots are due, and opening one of those is right at any time. |
| How do reports name slots? | "All but these", which needs an index of moves by node. Or a list. | A list, as distances between slots. It needs no index, and is the same event as a fill's. |
| Who hands over? | The balancer's next batch, as for other moves. Or the last report. | The report. That saves a list of all slots, and a round through the leader while guests may wait. Reporters batch for up to a second instead. |
| What if it cannot end? | Leave it open, and let the replicas retry. Or call it off. | Call it off, with a doubling pause. Left open it would cost no epochs, but it blocks the seat's fill. |

In a wave of 30 among 600 nodes, with nearly every slot in use, the log takes 261 kB and 13 epochs. The largest event has 5 kB.
In the example `larchfield`, built without full optimisation on a shared machine, levelling 31 nodes away took 177 ms to apply, and 11 ms at most for one event. Giving the seats back took 76 ms.
The leader's longest poll took 29 ms. Those figures are of the state alone, with resyncs that end at once.

## Wrong guesses

- **A levelling either ends or fails.** One beside a broken link between B and C does neither, and the fill of a dead drive's seat waited behind it for ever. A test in which nobody reports showed that. A levelling now gives way to a fill of the same seat.
- **A home drive's fill always comes first.** If the drive is too full for it, adding a node would free nothing, since no move could open. A step towards the target now displaces the fill of a drive that has no room.
- **The balancer may review four times a second.** At 600 nodes the leader holds an event back for longer than that. The next review would have listed the 8,192 slots of the last as exceptions. It now waits for the epoch.

## What it costs

A reboot makes three or four more epochs. A returning drive counts only after its fill, so a second failure in those seconds stalls the common slots.

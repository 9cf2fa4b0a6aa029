# What a wave costs every node

## The problem

A wave takes every slot of its hosts through a levelling, a stand-in and two fills. With 120 nodes in 15 zones and 40,000 disks, that is 37,000 slots. Every node applied every step, at about 2 µs each.
Each batch of reports made an epoch, and a request waits from when the first of its processes has installed an epoch until the last has. A wave had 41 to 55 epochs, and took 0.38 to 0.57 s of each bystander's control thread.

So three things make a request wait: the number of epochs, the bytes of an epoch's entry, and the work of applying it. Each is treated apart below.

## Options

| Option | Verdict |
| --- | --- |
| Derive seats from one record for each absence, with one summary from each drive | Not built. It is a second set of rules for the seats, beside the one that every exception would still need. Among 12,000 drives each has about seven slots in a wave, and must log its watermark anyway, so summaries would save little there. With few large drives it would save the 26 ms that reports still cost. |
| Fence each slot by its own last change, and not by the epoch | Not built. A wave changes a fifth of the slots, so the longest stall would stay, and a stale epoch must be refused. |
| Keep the rules, and store ordinary absences compactly | Built: `AbsentSeats`. |
| Log reports without an epoch, and hand over once | Built: `HoldHandovers` and `HandOver`. |
| Apply an epoch before it begins | Built: `Rehearsal`. |

## The table of absent seats

A slot whose only oddity is one absent seat is kept in a flat table. What the levelling fixes is written once, and a step overwrites 16 bytes. The table has no rules: it stores what `Seat::after` and `Move::handover` decide, or else spills the slot to the old tables.
Its digest is the same as theirs. The random histories of `core/membership/tests/invariants.rs` are applied a second time with every slot spilled, and must give the same epochs, digests and answers.

These are milliseconds of applying, from `cargo run --release -p paddock-membership --example wave`, on a busy machine and without link-time optimisation. Each is the least of three tries in one run.

| | `begin`, 120 drives | Return | `begin`, 12,000 drives | Return | Epochs of both |
| --- | --- | --- | --- | --- | --- |
| before | 75 | 49 | 169 | 127 | 34; 25 |
| the table alone | 39 | 47 | 72 | 78 | 31; 22 |
| and no step fetches a row, each drive is judged once, and handovers take one pass | 17 | 13, and 7 for the rows | 31 | 26, and 10 for the rows | 5; 5 |

The last three changes were timed only together.

**A wrong guess:** we expected the indexes to be the cost, and the table alone to gain tenfold. It gained nothing on a return. Over half of `Slots::get` was one load, of the slot's row, which missed the cache. So the table now repeats the row.

The example had asked for 200,000 disks and got 4,100, because all its commands named one old position.

## Handovers that wait

The model has always let a handover come any time after its reports, and moves towards a target did so. So no rule is new, and the model is unchanged.
One line follows from it: a first pass that is reported but not handed over is still called off when a source rejoins unverified, as its second pass would be.

With a quarter of a second between entries of reports, and two seconds of patience, the wave of 120 nodes had 14 epochs. With reports gathered until the last has come, and five seconds, it had 10, of which five were the rejoins.
A handover that restores a copy waits one second at most. That lengthens the time in which a second failure can stall the slot, if some drive is slow.

## Rehearsals

Opening 37,000 levellings takes 15 ms with a cold cache. The leader already logs a barrier before each epoch, and waits for the nodes to confirm it. So the barrier now carries the next entry's events, and a node applies them to a copy before it confirms.
If exactly that entry follows, the node only swaps a pointer. If any other comes first, the copy is dropped, and the work is done twice. Nothing that a guest waits for is held back for this, so a cluster with many attachments will often miss.
The events are carried as bytes, since an event that contained events would let a gateway nest them until a voter's stack overflows.

## All together

The same wave ran on 32 idle cores, three times with each build in turn. The later build also has the bounded dials, the grantors and encryption, so the gains are not all this work's.

| | Epochs | Entries | Control thread, s | Longest stall, ms | Guests that waited 100 ms, of 128 | Healthy again, s |
| --- | --- | --- | --- | --- | --- | --- |
| fe872698 | 42, 43, 42 | 130 to 136 | 0.42, 0.34, 0.34 | 189, 117, 175 | 90, 11, 69 | 5.3 to 5.9 |
| 70016b1d | 9, 8, 7 | 77 to 88 | 0.17, 0.15, 0.14 | 150, 135, 118 | 11, 4, 3 | 3.0 to 4.0 |

The stalls' ranges overlap, so that is no proven gain. In every run the longest came during `begin`.

**The control thread's floor.** An entry costs a cold node about 0.4 ms whatever it holds, so 80 entries take 30 ms of the 50 that were the goal. Most of them are barriers that `maintenance begin` and `wait` log each time they look.
In a profile of one node, opening took 31 ms, reports 26, writing the rows 23, rejoins 14, handovers 12, and encoding reports 12. The rows and the encoding were made cheaper afterwards, and not timed alone.
The table's steps cost 100 to 300 ns each with a cold cache, and there are 260,000. So 50 ms needs steps that visit no slot at all, as the first option would have, and looks that log nothing.

**`begin` at the pace of 1,000 nodes** takes 3.6 s with only two epochs. By the code, it waits twice for a heartbeat of every node that stays, and those come 1.9 s apart. That was not profiled.

## What still stalls an overloaded machine

*[A later entry](wave-under-overload.md) found other causes than those that this section names.*

With 120 nodes on six cores, the longest stall has **risen**. Most of it is no longer the epochs. `begin` makes every drive dial every other, which is 14,000 handshakes of a millisecond each, and each new link costs a heartbeat to 20 grantors.
That saturates the cores for seconds, and guests' backlogs grow meanwhile. Before, the gaps between batches of 8,192 levellings had let them drain.

These are single runs on a busy machine. Other work sometimes shared the cores, and the grantors came between the third and the fourth.

| | Epochs | Control thread, s | `begin`, s | Longest stall, s |
| --- | --- | --- | --- | --- |
| before | 41 | 0.57 | 21 | 1.5 |
| the table, and held handovers | 14 | 0.19 | 10.7 | 3.6 |
| and bounded dials | 14 | 0.17 | 8.4 | 3.6 |
| and rehearsals, gathered reports, and dials up to 64 ms apart | 10 | 0.19 | 14.4 | 1.1 in the first three seconds; then 4.0, unexplained |
| the same with 250 ms ("Space background dials further"), and a line logged for each held request | | | refused | 3.6 |
| 70016b1d, with 64 ms and cheaper rows | 13 | 0.24 | 17.8 | 5.4 |

Spacing dials by how long handshakes queue is kept at 64 ms. It does not keep such a machine below saturation: the median handshake stays quick while some threads starve.
Heartbeats took a third of the cores in those seconds, so a longer gap between resyncs' heartbeats is the first thing to try. Also untried: handshakes on a thread of the lowest priority, one link for both directions of a levelling, and resumed sessions.

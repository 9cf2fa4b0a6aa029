# Attacks on seats, fills and levellings

The rules of [seats](seats.md), [the fill](fill.md) and [levelling](levelling.md) had passed their model and thousands of seeds.
This entry records a review of their code, and staged faults on real processes. That found one wrong answer and two hangs, all in the fill.
"Mend three ways in which a fill went wrong" cures them. Each has a story in `fills.rs`, which fails without its cure.

## A fill kept an orphan write that had been ruled out

A returns, and its fill copies a dead gateway's orphan write from B. B then loses power and goes back to just before that write, which nobody notices.
The consistency check hears B and C, and A too. But A leaves out each object of its old copy that no request has had compared, even one that its fill has changed.
So the disk becomes clean, and a read returns the older data. A then gets its seat, and the next read returns the orphan. That breaks promise 6, with one old drive.

The check relied on this: a resync passes on only what some holder has. That holds within an epoch, but a fill outlasts many.

| Option | Verdict |
| --- | --- |
| A lists its old copy too. | The check would wait for comparisons that may never fit. A drive that has no space for one shows nothing, and so would hide the write again. |
| An object counts as compared once the fill has stored something in it. | The rest of the object may still have A's own orphan writes, which must be lowered. |
| **A holder that rejoins unverified calls off the fills of its slots.** | Chosen. Only such a rejoin can take a version from a seat in silence. The next fill compares everything again, and fetches only what differs. |

The story, `a_fill_keeps_no_orphan_write_that_its_source_has_lost_since`, shows why random faults missed this. Three accidents each hid the bug while it was being staged:

- The fill had ended before the check.
- A's sources failed together, so that its walk began again and lowered the block.
- The read came before the gateway knew that the disk was clean, and so it restamped the block.

## A full drive never used the discards that it had missed

Three nodes of 160 MiB were full. While one was stopped, the guest discarded its data and wrote as much to the other half of its disk.
If that was the upper half, the node was still without any of its 16 seats after 90 s. If it was the lower half, the node returned.

A walk ended at the first block that did not fit, and the next began at the same place. So it never reached the discards in the same slot. Any other resync had the same fault.
Now a walk that finds the store full fetches nothing more, but goes on through the objects that the drive has, and stores their discards. The next walk has the room.
The cost is that a drive which remains too small compares its differing objects in each try, and not only the first.

## A fill that did not fit kept another drive from its seat

A's seat is vacant, and its fill does not fit. B then comes back empty. B has room and C has all the data, but a slot has one move at a time, and A's never ended.
Guests waited for ever, and the slot did not count as lost.

| Option | Verdict |
| --- | --- |
| The leader gives each fill a turn of growing length. | It would also cover a silent link. But it interrupts a sound fill of a few missed blocks for a rebuild of the whole drive, while guests wait. |
| Every fill that does not fit is called off, and opens again after a pause. | It makes epochs for as long as any drive is full. |
| **A fill that fails five walks while another drive waits reports that, and the other goes next.** | Chosen. It uses the report of a failed levelling. The fill goes on until it is called off, or its old copy would serve requests meanwhile. |

If A's link to C is silent, its fill does not fail, and the slot waits for the network.

## What held

An outside recorder drove libnbd clients, and checked every sector for linearizability. 73 runs ended, and only the one above failed. In 24 of them every kill was a loss of power, and the last 34 ran on the page store.

| Attack | Nodes | Result |
| --- | --- | --- |
| Each zone leaves at a random moment of the last one's return, often with a dead gateway's orphan writes. Links break, and an operator takes, removes and clones snapshots. | 3 to 6 | Held. |
| The same, while one node keeps getting an empty drive or any that it has had. | 3 to 9 | Held. With losses of power, one run needed `accept-loss`, and no guest got an error. |
| The same beside joins, removals, changed weights and graces that run out; in full stores; and with rot on one node. | 3 to 8 | Held. |
| Nodes are killed at every moment of their rejoin. | 3 to 5 | No sound drive was judged to be behind. |
| B and C cannot reach each other, while A reboots or is wiped. | 6 or 9 | No request took over 0.1 s. |
| A blackout just after a seat becomes vacant, and then `force-quorum`. | 3 to 5 | Held in 12 rounds. Where the levelling had not ended, reads waited for the third drive. |
| Both copies rot while A's seat is vacant. | 3 to 9 | A read waited for A, and got its copy. A block that was written meanwhile gave `EIO`, and `disk recover` gave the older data. |
| B and C are wiped while A's seat is vacant. | 6 or 9 | Reads waited. `accept-loss` kept A's copy, before its return or after. Drives that were put back needed no operator. |
| One drive is too small for good, while gateways die. | 3 | No request took over 1.1 s, and adding nodes made the cluster whole. |
| Reboots with 30,797 slots in use. | 3 | Requests took up to 0.2 s. Once, when B stopped just as A started, they took 3.8 s. |

No run aimed a change of leader at a levelling's pause, although leaders changed all the time. The wrong answer and the second hang were shown in the simulator only.

# Floors: what a gateway knows of its own writes

## The problem

Two drives can [lose a write before any voter has heard of it](bugs/both-drives-lose-a-write.md). The guest then read older data, although its gateway had seen both acknowledge the write.
The same held for one such drive beside an `accept-loss`, and for [a block that had just failed](bugs/failed-block-gives-older-data.md). A block status showed a hole there (seed 6043966 at 81fcd6f6).

## Options

Only the last was built this time.

| Option | Verdict |
| --- | --- |
| Remember each drive's watermark, and distrust a drive that rejoins below it. | [Built before, and taken out.](bugs/gateway-s-evidence-protects-too-little.md) It cannot say which blocks are gone, so whole slots fail. Excerpts no longer have watermarks either. |
| Have the gateway tell the cluster. | A gateway that is broken into could then stop any slot. Nodes would have to sign their watermarks, [as they now do](signed-watermarks.md) for the cases that floors miss. |
| Keep the data, and write it again. | It gives the right answer, but takes all that is written in several leases, which can be gigabytes. |
| Remember each write's stamp. | Chosen. It fails exactly the blocks that are gone, whatever the fault, and needs no message and no event. |

A version below its floor becomes a damaged version with the floor's stamp. So the damage rule does the rest: the read asks the third replica and waits for it, a block status reports data, an overwrite ends the error, and `disk recover` goes back.

## Forgetting

Floors are kept in batches for each disk and slot. A batch goes after four sweeps, unless two of its holders have stopped since, or one is still catching up. It is then *in doubt*, and stays.
Our first design counted time. But the first write after a blackout would then sweep before the drives that are still down had been reported gone.

A slot keeps four batches of 4,096 runs, and four more in doubt. So a floor can be pushed out by 12,288 later writes to its slot, which matters only if those come before the next heartbeat.
A roll-back voids the floors of the layers that it leaves. An `accept-loss` that cuts guests off and the end of a recovery void all of a disk's.
The first form [got two of these wrong](bugs/floors-end-with-the-wrong-commands.md).

## Cost

One insertion into a tree for each write, and a search of up to eight for each read. A busy slot takes about 1 MB, by arithmetic.

## Logged floors

A floor in memory ends with its process, and no other host has it. So a block [gave `EIO` and then older data](bugs/failed-block-gives-older-data.md), and another host read older data although the writer knew better.

| Option | Verdict |
| --- | --- |
| The gateway writes a mark on a quorum. | A gateway that is broken into could [fail every `wait`](marks.md) again, and a mark needs space. |
| It keeps the disk until an operator takes it over. | That ends with a crash, and the next host then reads the older data. |
| It logs the floor, and every gateway enforces it. | Chosen, and the only one built. No node goes by a floor, and it holds only for the layer that its gateway could have overwritten. |

A read that finds a lost block proposes `LogFloors`, and fails only once its view has that. Nodes take the floors as suspects, which also [names the block after a restart](bugs/restart-hides-a-lost-block.md).
Once two holders of a batch have stopped and its slot serves again, a *floor check* reads the versions of the batch's objects. It takes no lock, so that a stalled slot holds up no guest. A seal or a detachment [waits for it](bugs/last-writes-leave-no-trace.md).

A layer has room for 256 floors, and all share [room for more](bugs/floors-at-their-limits.md). Beyond that the nearest are joined, so sound blocks between them fail too, until `disk recover` writes them again. Forgetting the oldest would have given older data.
Damage that a quorum has is logged only while there are under 240. Floors end with their layer, or with an `accept-loss` that cuts guests off.

The first failed read of a block takes at least 100 ms longer, and needs the voters. Each read makes one more search of a table, which is nearly always empty.

## One filter, and one table of progress

Floors and bounds each rewrote a read's result in a loop of their own, four lines apart. Three types each kept a part of what the gateway had seen of a drive: its highest watermark, whether it was reverted, and in each batch whether the voters had heard it.
Now `filter.rs` says what a read may return, and `progress.rs` has one record for each boot of a drive. Both the filter and the question whether the voters would notice a loss have a table of cases. All stories passed unchanged.

That showed one doubtful spot, by reading. A drive's first reply entered the table even if it was a refusal, which can come from a process that has yet to rejoin on an old drive. A vouch could then have rested on it. Refusals no longer count. No story shows that case.

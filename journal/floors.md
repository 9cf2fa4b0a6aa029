# Floors: what a gateway knows of its own writes

## The problem

Two drives can [lose a write before any voter has heard of it](bugs/both-drives-lose-a-write.md). The guest then read older data, although its gateway had seen both acknowledge the write.
The same held for one such drive beside an `accept-loss`, and for [a block that had just failed](bugs/failed-block-gives-older-data.md). A block status showed a hole there (seed 6043966 at 81fcd6f6).

## Options

Only the last was built this time.

| Option | Verdict |
| --- | --- |
| Remember each drive's watermark, and distrust a drive that rejoins below it. | [Built before, and taken out.](bugs/gateway-s-evidence-protects-too-little.md) It cannot say which blocks are gone, so whole slots fail. Excerpts no longer have watermarks either. |
| Have the gateway tell the cluster. | A gateway that is broken into could then stop any slot. Nodes would have to sign their watermarks. |
| Keep the data, and write it again. | It gives the right answer, but takes all that is written in several leases, which can be gigabytes. |
| Remember each write's stamp. | Chosen. It fails exactly the blocks that are gone, whatever the fault, and needs no message and no event. |

A version below its floor becomes a damaged version with the floor's stamp. So the damage rule does the rest: the read asks the third replica and waits for it, a block status reports data, an overwrite ends the error, and `disk recover` goes back.

## Forgetting

Floors are kept in batches for each disk and slot. A batch goes after four sweeps, unless two of its holders have stopped since, or one is still catching up. It is then *in doubt*, and stays.
Our first design counted time. But the first write after a blackout would then sweep before the drives that are still down had been reported gone.

A slot keeps four batches of 4,096 runs, and four more in doubt. So a floor can be pushed out by 12,288 later writes to its slot, which matters only if those come before the next heartbeat.
A roll-back voids the floors of the layers that it leaves. An `accept-loss` that cuts guests off, a forced quorum and the end of a recovery void all of a disk's.
The first form [got two of these wrong](bugs/floors-end-with-the-wrong-commands.md).

## Cost

One insertion into a tree for each write, and a search of up to eight for each read. A busy slot takes about 1 MB, by arithmetic.

# A full cluster

**Problem.** In a full cluster, reads failed with `ENOSPC` after a zone had been killed and had returned. The audit's
`full_stores` failed 3 times of 3 on `6e7349f`, with 5, 7 and 8 such reads. [Two patches](replication.md#a-full-cluster-must-stay-readable)
had not cured it: a reserve for write-backs, and a second try that buried a write which only one holder had.

Both treated what a refused write leaves behind. It lands on the holder that has room. To return it, a read must make a
second copy. To bury it, a read must write the earlier value again, and must know that it was never acknowledged. And
every refusal began a new generation, so a full cluster's disks were never swept, and every read took the careful path.

## What I considered

| Option | Why not |
| --- | --- |
| The gateway buries its own write before it reports `ENOSPC`. | The last entry's plan. But over a snapshot or a clone's base the earlier value is data in another layer, and writing it again needs the very space that is lacking. Clones are the usual case. |
| A full holder keeps the stamp without the data, and counts. | It needs no space, and would never fail. But a block that had three copies then has one. After a rewrite (R8), an acknowledged write would have one copy under its new stamp. That weakens promise 1. |
| A stamp that means "look below", or a holder that takes its copy back. | Either buries with no space. The first would hide the data under it in a fold. The second ends "the higher stamp wins", on which every merge rests. |
| Fullness as replicated state. | An event takes milliseconds, in which a guest writes more than a small store's reserve. |
| **Room before data (chosen).** | |

## Room before data

No data leaves the gateway before a write quorum has room for it (`gateway/writing.rs`). A refused write is then on no
holder. It needs no new generation, and leaves nothing to settle.

- Every `Done` says whether the holder has plenty, which is 256 MiB below its limit. If a write quorum said so last, the
  write goes out as before. A gateway that has not yet heard from its holders asks once.
- Otherwise the gateway first sends the versions alone. A holder that has room sets it aside, in memory, until the write
  comes, is called off, or 10 s have passed. Without that, all the writes in flight are promised the same last block.
- A holder that said it had room is held to its word, out of its reserve if need be. So the reserve covers a gateway's
  old knowledge, a promise lost in a restart, and the second copy of what a dying gateway left.

The reserve only lasts if nothing without a bound draws on it, and three things did:

- **The merge that a read starts (R9).** It now gets no reserve. If it does not fit, the holder answers and says so. The
  danger is a disk that was rolled back too little to notice, which R9 covers. So such an answer counts only when every
  other holder has been heard or is silent, which is the limit that promise 7 already had.
- **The write-back of an acknowledged write** to a holder that missed it. A write of this generation, or any on a swept
  disk, is on a quorum already. If there is no room, the read ends without it.
- **Folds, and what reads must write while a holder is absent or a slot moves.** They cannot do without, so they
  get half.

The second try is gone, and so is its mode of burial. A read that finds no room waits, and gives up its place in the
lock's queue each time, or it would block the discard that makes room.

## What is left

I wanted to delete burial altogether, and could not. Another program can fill a file system at a stroke, reserve and
all, and a write that is on its way then does land on one holder. So a gateway keeps a set of stamps that it knows were
never acknowledged: those of its own failed writes, and those that only one holder has although all have caught up. Any
read buries these. The second kind is as safe as a read that happens to ask the other two holders.

Two cases still wait, both only after a gateway has died and when their part of the reserve is gone:

- A holder is absent, or the slot is moving, and another is full. The read has nowhere to put the copy that it needs.
- A write is on one holder, and either lies over a snapshot or a full holder has rebooted since. In the second case
  nobody can tell it from an acknowledged write whose other copy was rolled back.

Each could be ended by giving up a copy. Waiting costs only time.

## Figures

- `full_stores`, unchanged: 6 of 6 on each of two builds, with 366,597 and 276,210 requests.
- 5,000 writes, one at a time, took the gateway 15,068 sends before and 15,076 after: no round trip was added. Their
  CPU time is still to be compared on a quiet machine. On a busy one a write's median was 204 to 371 µs before, and
  289 to 371 µs after.
- Of 3,000 seeds whose stores have a reserve of a block or a few, 2,927 read every disk through while full. In 60 a
  read waited for room with its part of the reserve gone. No read failed for lack of space.

**Wrong guesses.**

- I counted a silent holder's "plenty" for a read's rewrite, and a story hung with the reserve untouched.
- I let folds, flattenings and optional write-backs go without asking, since they may be given up at any point. In two
  seeds such a copy reached one holder and rotted there, and in one of them it hid the good copies in the clone's base.
  Every write now asks. A gateway that dies in mid-copy can still leave such a copy, until the flattening goes on.
- A read that started again kept the caution of an unswept disk, and in 2 seeds of 3,000 waited although the sweep had ended.

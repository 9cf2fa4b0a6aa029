# Seats

## The problem

A replica that the others had done without came back by merging, in which its higher stamps won. Each way of doing without one needed its own guard against that merge:
distrust and rebuilds for a drive that had lost data, verifiers for one that might have, a record of replaced drives for one that was put back, and a flag for an accepted loss.
The guards did not compose. Six of the open bugs that lost data lay between two of them.

## The decision

A slot has three seats, each verified, unverified, vacant or lost. `Seat::after` is the only way in which one changes, and `ReplicaSet` answers every question about which seats are enough.
Both are tested on every combination. A drive that the others have done without loses its seat, and returns by [a fill](fill.md).

- **Verifiers became one rule:** an unverified drive hears every seat that is not vacant. Verifiers spared the wait for a replica that had left long before. [Levelling](levelling.md) now does that, by making its seat vacant.
- **One mark for each drive** replaces a record for each copy. A report names only the slots that failed.
- **`accept-loss` leaves an ordinary state,** of unverified and vacant seats. Nothing lapses, since a further loss makes the slot lost again by the same rule.

## Options that lost

- **Treating a store that is put back like any drive that is behind.** Two nodes that start once with their file systems unmounted would then need `accept-loss`, which cuts guests off. So the state remembers one former store for each drive,
  and judges it by the ordinary three outcomes. That is safe because a lost seat acknowledges nothing, and no write is ruled out while a seat is lost.
- **Letting a lost seat acknowledge writes,** as an untrusted replica did. That kept writes going during a rebuild with a second replica away. But each such write then had to be saved from a drive that was about to be emptied or replaced, which was the source of most special cases.
- **Going on without a cut-off after a forced quorum.** The given-up entries may include an `accept-loss` of which no drive has a record. The same holds for a second acceptance before the first is verified, which a test of the state found.
- **Dropping the record of each departure from the drives.** Only verifiers needed it for safety. Without it, a forced quorum that gives up a departure goes unnoticed, and the timing of six stories changes. It stays for now.

## What it costs

- A lost seat beside an unverified one waits for the operator. Before, a drive that had recorded a later epoch than the loss did not. The window lasts until the lost seat is levelled, normally seconds.
- If that happens beside a vacant seat, one holder is left, so `accept-loss` cuts the guests off.
- When the operator vouches for two drives, the third is merged only if it has gone back no further than its last rejoin and its last move or verification. Before, any image was merged, with its orphan writes.
  We first put such a seat back as an ordinary unverified one. The model refuted that after 46,000 runs: a second acceptance then vouched for a drive that was known to lack writes. So that one now cuts the guests off.
- A corrupt orphan write on any holder fails its block while another is unverified. `disk recover` brings the older data back.

Seeds also found that code which asked whether no quorum was left had assumed three replicas. With one holder a discard failed as corrupt, and beside a vacant seat a write got `ENOSPC` during a reboot.

## The simulator's oracle

The oracle had a record for each mechanism: who was whose verifier, which write each rollback took, which copies an acceptance erased. Each fix added an excuse.
It now keeps one record, of harm to drives, and judges by the fault model of `docs/promises.md`. Within that model it excuses one failure, a rotten only copy beside an unverified seat.
Beyond it, it is coarser than before: it excuses a wrong answer in any slot of which two drives went back unnoticed at once, and no longer works out which writes they lost.

# A model of mirrors, and the protocol that it has checked

**The product does not follow this protocol yet.** It follows that of release 0.4.0, with [some cures](handing-a-group-over.md).

## The problem

A group has no record. Each site infers where it stands from the names of objects in one listing, finds a disk's copy by its name, and computes a term as a maximum. Outside testing found planned moves that lost writes, groups that were open at both sites, and one project's snapshots in another's disk.
Each cure added a case to that inference. So we modelled the old rules, to see that the checks find those bugs, and then looked for the smallest protocol in which they find nothing.

## The design

[`decision.rs`](../tools/model/src/mirror/decision.rs) is the protocol: one function, `next`, from an order, a record and a note to one step. [`proposed.rs`](../tools/model/src/mirror/proposed.rs) has what the log does with each change.

1. **Each site has one record of the group in its log.** It holds the side, the points with their members, and a version. One event changes the record and its disks, and names the version that it replaces. So a paused runner can do no harm there.
2. **A note is a copy of that record in the store.** Only its own site writes it, once, under its version. It replaces claims, acknowledgements and ends. A site may see any earlier note, or none, and ignores those before the newest on which it has acted. So no rule needs a listing to be whole or fresh.
3. **Points and members have random ids.** A disk gets a member's id when it joins a group, and its copy has the same. Its name is a setting. A change of project ends the membership in the same event.
4. **A copy takes only points that descend from its own.** Any other point goes into new disks. A copy that is no member any more becomes an *old copy*: it stays closed, nothing writes it, and it gives its name up when that is needed. While another disk has the name, a copy goes by a spare one, so no group waits for a name.
5. **Permits decide who opens a demoted group.** `demote` stores one object for each site, under a new id, before the event that closes the disks and names that id. A site reads its own permit, deletes the other's, and reads its own again. At most one site finds it the second time.
6. **A demoted site becomes the standby** once the other's note names its last point as the base. Two sites that lead in any other way are split, and both show it.
7. **`rejoin` needs no force only if the other site was forced and this one was not.** A site counts as forced until its standby has a later point.
8. **A point has the time at which its source began to list the disks.** A site that has rejoined gives no time until it has applied a point.

A disk that gets the label while its group is closed at its site is a *stray*. It stays open and is no member. `demote` refuses beside it, and `rejoin` makes it an old copy. A group without disks is a source whose points are empty, and it moves like any other.

**The store must keep one promise: reading a deleted object by its name fails.** It may hide an object that exists. A mount that serves deleted files from a cache of contents breaks the promise, and both sites can then open the group.

### Options

| Question | Rejected | Why |
| --- | --- | --- |
| Terms with random ids | They were planned. | Nothing needed them. A note's version orders one site's words, and a point's id links the two sites. |
| A disk keeps one id for life | It was planned. | Two groups would then write one copy, and a project's snapshots would follow a disk to its next project. |
| `promote` waits for the source's answer to a nonce, or takes an id that `demote` prints | | The first needs a runner at a site that may be off. The second breaks scripts. Neither guards calling a move off. |
| Calling a move off needs the standby's consent | | It needs no promise from the store, but a move is mostly called off because the standby is broken. |
| The first to delete the source's claim wins, as today | | Two commands can both read it first, and only a listing tells them apart. |

These were rejected by reasoning, and not modelled.

### What it costs

- A disk that changes its group, or is made anew, leaves an old copy at the standby until the operator removes it. A renamed disk needs no full copy any more.
- If a promotion and a calling off overlap, both permits may go. Both commands then refuse, and one site needs `--force`. So does a move whose store has lost the permits.
- `rejoin` may see a split that is over, and leave two standbys. Nothing is lost, and one of them needs `promote --force`.
- An emptied group stays with its source. To use its name at the other site, the operator moves it.

## From the old layout

[`upgrade.rs`](../tools/model/src/mirror/upgrade.rs) has the three steps, for each group. A site with the new format says so in an object that 0.4.0 ignores. A standby that sees this of its source, and has the format too, turns its marks into a record, and so can no longer be promoted by the old rules.
The source does the same once it sees that record's note. Its disks take the ids of the copies whose name and checksum they have in a snapshot, so they need no full copy. A demoted source is demoted anew, with permits. Until both sites have the format, both follow the old rules.

## What the search finds in release 0.4.0

[The tests](../tools/model/tests/mirror.rs) give it a few kinds of event and the promise to watch. It draws runs and shortens those that fail, and must come upon each story.

| Story | Breach |
| --- | --- |
| A demotes, replaces the disk, writes and demotes again. B promotes. | B lacks the write. |
| A demotes and calls that off. B is forced without the store. | A shows no split. |
| A takes a snapshot, and the group moves. B removes the disk, and another project uses its name. | That project has the snapshot. |
| A demotes and replaces the disk. B promotes, and A rejoins. | The split never ends. |
| B is forced and takes that back. A removes its last disk. | The group never ends. |
| A demotes, and B promotes. A calls the move off, with a cut listing. | Both sites are open. |
| A demotes, calls that off, writes and demotes again. B promotes, with an old listing. | B lacks the write. |
| A demotes, calls that off, and writes. B applies the last point late. | B's time is after the write. |
| A renames a disk, and a disk of another group takes the name. | B's only copy of the first is overwritten. |

The last was new. Real clusters showed it with 0.4.0, and with ca43b908.

## What we had wrong

Each is now a [`Flaw`](../tools/model/src/mirror/flaw.rs), and `--break` prints a counterexample.

| Guess | Counterexample | Flaw |
| --- | --- | --- |
| Any acknowledgement shows that the standby follows a forced site. | B demotes, A is forced, and then B is. B reads A's acknowledgement from before all that, forgets its force, and is told to yield. | `any-acknowledgement-ends-force` |
| A site without a common point may rejoin with none. | Both sites rejoin, one by an old note. Neither has a point at which it could be promoted. | `rejoins-without-point` |
| It may then keep its own newest point, with that point's time. | It took the point during the split, after a write at the other site. | `rejoin-keeps-time` |
| A common point's time at least is right. | After several forced promotions, the rival's note is old, and the rival has gone on from an earlier point. | the same |
| A point's time is that of its snapshots. | A runner lists a group while a disk lacks the label, and is paused. The disk gets it back and is written. The point has a later time, and lacks the disk. | `dates-by-snapshot` |
| The log need only check the project of a disk that joins. | A paused `demote` takes a disk back from the group that it has joined since, and closes it. That group's next point lacks the disk. Only a search of a million runs showed it. | `enrols-relabelled-disk` |

Two more were in the upgrade. A source that has only old copies left looks like a standby by its marks, so its claim must decide. And a mark does not say whether a promotion was forced, so a converted source counts as forced.
One check was too strict: it demanded a way out without force after a `rejoin` that had seen an old note. No note can prove that a split still lasts, so that became a cost above.
A review found that change wider than meant. After every `rejoin`, and until the standby's next point, the model counts the group as forced. That also switches off `OpenAtBothSites` and `PromotionLacksWrite` for so long. A flag of its own should replace it before the design is built.

The other flaws each take away a rule that we had from the start. Each gives a counterexample too.

## Sizes

An *act* is a write, a change to a disk, a command or a pause. The runners' steps between acts are not counted, and each may see any earlier note. A run has up to 70 events. There are three groups in two projects.
From every visited state, and from the end of every run, the model follows the guide to one source and one standby, and then makes a planned move. It may use force for that only in a split, or in the cases under [the costs](#what-it-costs).

| `paddock-model mirror` | Searched | Breaches |
| --- | --- | --- |
| `--acts 1` | 3,860 states | none |
| `--acts 2` | 3,625,823 states, in three minutes | none |
| `--acts 3 --only demote,promote,pause,old-listing` | 407,853 states | none |
| `--runs 4000000`, in two parts | those runs, in 11 minutes of one core | none |
| `--protocol upgrade --acts 1` | 3,728 states | none |
| `--protocol upgrade --runs 500000` | those runs | none |

The tests take 12 s of one core. The drawn runs found all the wrong guesses above, which need more acts than a full search reaches. So a rarer one may remain.

## What is not modelled

- Diffs and their objects. A point arrives whole, in one step, even if its source has removed a disk since. Half-applied points, wishes for full copies, rollbacks, sizes and the limit of 32 points stay as they are in the product.
- Deleting notes, permits of finished moves, and records of emptied groups.
- A site whose log goes back, as after a forced quorum, and so uses a version again. A third site. Clocks that differ.
- More than one paused process at a site. A process that reads its disks and its record at different moments.
- Under the old rules, pauses within a command, and the cures since 0.4.0. The upgrade has one group, reads the old notes without faults, and is not blamed for what the old rules broke before it.

## How to build it

1. Move `decision.rs` into a core, without its flaws. Ids become 128 random bits. The record becomes a table of the catalogue, a member's id a field of its disk, and `Change` one command, all with a feature of format 5. Let the model import that core, and keep the flaws as mutants.
2. Write `apply` from `World::change`. It refuses another version. `Take` refuses a disk whose labels have changed since they were listed, and closes and snapshots in one event. Removing a member, or changing its project, raises the record's version.
3. Split `Apply` in two: the runner fills the copies, and one event then makes the point the standby's. Only that event turns members into old copies, so a forced promotion always has a whole point.
4. Write the store's second layout: a sealed note for each site and version, data under the point's id, and permits. A note is written after its data, and names both clusters. Never write a permit twice: after an unknown outcome, take a new id.
5. Make the runner and the three commands one loop around `next`. A forced promotion first runs the runner's steps, and deletes the other site's permit, for as long as the store answers. It depends on neither.
6. Add the conversion, and test it with a store that 0.4.0 has written. Keep the old rules for groups that have not converted, until no upgrade may begin at format 4.
7. Before the cases under "not modelled" get rules, add them to the model. The log that goes back comes first.

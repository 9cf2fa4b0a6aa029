# A model of mirrors, and the protocol that it checks

## The problem

A group had no record. Each site inferred where it stood from the names of objects in one listing, found a disk's copy by its name, and computed a term as a maximum. Outside testing found planned moves that lost writes, groups that were open at both sites, and one project's snapshots in another's disk.
[Each cure](handing-a-group-over.md) added a case to that inference. So we modelled the old rules, to see that the checks find those bugs, and then looked for the smallest protocol in which they find nothing.

## The design

[`decision.rs`](../core/mirror/src/decision.rs) is the protocol: one function, `next`, from an order and some facts to one step. The runner, the three commands and the model all call it.

1. **Each site has one record of the group in its log.** It holds the side, the term and a version, and outlasts the disks. One event changes the record and the disks' marks, and names the version that it replaces. So a paused runner can do no harm there.
2. **A note is a copy of that record in the store.** Only its own site writes it, under its version. A site may see any earlier note, or none, and ignores those before the newest on which it has acted.
3. **A last point has a random number, and a copy names its original.** Neither is ever used twice. A full copy never goes into another disk's copy, which is renamed and stays.
4. **Permits decide who opens a demoted group.** `demote` stores one object for each site, under the last point's number, before the event that closes the disks. A site reads its own permit, deletes the other's, and reads its own again. At most one site finds it the second time.
5. **A standby that has taken the source's permit, and then lacks a disk, declines that last point in its record.** The source may then call the move off without its permit.
6. **A demoted site becomes the standby** once the other's note names its last point as the base. Two sites that lead in any other way are split.
7. **`rejoin` needs no force only if the other site was promoted later.** That is so if it has had a point of this site's present term, or if it alone was forced. A force no longer counts once the other site has been promoted at a later point. The later site goes on sending, and shows no split.

**The store must keep one promise: reading a deleted object by its name fails.** It may hide an object that exists. A mount that serves deleted files from a cache of contents breaks the promise, and both sites can then open the group.

### Beside release 0.4.0

There is only one protocol. [`claims.rs`](../core/mirror/src/claims.rs) turns the claim of a site without records into a record of version 0, and does the same for this site's marks while its cluster has format 4. Every site writes its claim beside its note, which costs one write for each change of sides.

That release knows a last point by one fixed number. It so takes ours for an ordinary point, and cannot finish a move without force. Its own demotions have no permits, so a new site does not open those without force. Neither rule needs to know what the other site runs.

### The first design, and why less was built

The first model, in commit 5afeaddb, had an idealised store and a second layout of it. Each point was an entry of the record, with a random id and all its members, and a group left the old layout by a conversion in three steps.

| Question | Rejected | Why |
| --- | --- | --- |
| A second layout | It was planned. | The runner would have had two ways to send and apply points, for as long as an upgrade may begin at format 4. The bugs were all in who is the source, and in which disk a copy belongs to. |
| Points in the record | It was planned. | Snapshots and marks have them already. The record now changes only with the side, so a point costs the log nothing more. |
| A copy is found by its id, and takes its original's new name | It was planned. | It saves a full copy after a rename, and cures no loss. |
| No ids of disks at all | We tried that. | The search overwrote the last copy of a removed disk in two acts: remove it, and make another of its name. |
| A disk that is labelled beside the other site's group makes this site a standby | The first model did so. | A disk made by mistake would turn the true source's disks into strays. Such a site now shows a split, and gets no record. |
| Both sites of a split stop sending | The first model did so. | A lost site's last note stays for good, and a new cluster must be able to follow in its place. |
| `promote` waits for the source's answer to a nonce, or takes an id that `demote` prints | | The first needs a runner at a site that may be off. The second breaks scripts. Neither guards calling a move off. |
| Calling a move off needs the standby's consent | | It needs no promise from the store, but a move is mostly called off because the standby is broken. |

### What it costs

- A planned move needs format 5 at the source, and 0.5.0 at the standby. Otherwise it takes `--force`.
- Each survey makes one more request to the cluster. Each new copy costs one more entry of the log.
- A group's record stays after its last disk has gone, as its notes in the store do.
- A disk that is made anew leaves an old copy at the standby until the operator removes it.
- If a promotion and a calling off overlap, both permits may go. Both commands then refuse, and one site needs `--force`. So does a move whose store has lost the permits.
- `rejoin` may see a split that is over, and leave two standbys. Nothing is lost, and one of them needs `promote --force`.

The benchmark of mirrors was not run again.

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

| Guess | Counterexample |
| --- | --- |
| Any acknowledgement shows that the standby follows a forced site. | B demotes, A is forced, and then B is. B reads A's acknowledgement from before all that, forgets its force, and is told to yield. |
| An acknowledgement of a later point does. | A listing has that acknowledgement beside B's old note, and A is told to yield. Nothing needs to end a force: B's base shows whether it has followed since. |
| A site may keep its base when it follows. | B is forced, removes its disks, follows, and begins the group anew. Its old base then outranked the true source. |
| A site without the group may apply any point that the store has. | A demotes, B promotes and removes its disks. By an old listing, B applies A's last point again, and both are standbys. |
| A demoted site that follows has all of its last point. | A removes a demoted disk after B's promotion. It then gave the point's time, and did not lag. The old rules had that bug too. |
| A demotion closes all the group's disks. | One gets the label while `demote` is paused, and stays behind. The command now looks again at its end, and fails. |
| After a `rejoin`, the checks must excuse all that force does. | That also switched `OpenAtBothSites` and `PromotionLacksWrite` off. A review found it. `rejoin` now has a flag of its own, which only allows force between two standbys. |

Each [`Flaw`](../tools/model/src/mirror/flaw.rs) takes one rule away, and `--break` prints a counterexample. The core has no switches, so a flaw falsifies its facts, or what is done with its steps.

## Sizes

An *act* is a write, a change to a disk, a command or a pause. The runners' steps between acts are not counted. Each may see its last listing again, any earlier note of the other site, or a listing that lacks any one object. A run has up to 70 events. There are three groups in two projects.
From every visited state, and from the end of every run, the model follows the guide to one source and one standby, and then makes a planned move. It may use force for that only in a split, in an upgrade, or in the cases under [the costs](#what-it-costs).

| `paddock-model mirror` | Breaches |
| --- | --- |
| `--runs 15000`, and 52,500 further runs just before the last two changes of the rules | none |
| `--protocol upgrade --runs 10000` | none |
| `--acts 1`, before the last change | none |
| `--acts 3 --only demote,promote,pause`, which visits 567,137 states, at 10dbeee2 | none |

The first model was searched far deeper, with 4 million runs and every state of two acts. This one is slower, and was searched on a shared machine, so a rare breach may well remain.

## What the checks excuse

The search found each of these, and they stay.

- A site that rejoins does not know how many disks the common point had. That is [a known issue](../docs/known-issues.md#misleading-answers-to-the-operator).
- A point's time is that of its snapshots. So it lacks earlier writes to a disk that got its label while the runner was paused.
- After a forced promotion, an older copy of a removed disk can become the source. Its points then replace the standby's later data, as after a rollback.
- In format 4, a site may forget that it was forced, and may follow an old note. Whatever 0.4.0 does after the removal of a demoted disk is its own bug.

## What is not modelled

- Only `next` and `claims.rs` are the product's own code. The model has its own copy of how the facts are looked up, what is published, and how points are sent and applied.
- Diffs and their objects. A point arrives whole, in one step. Half-applied points, wishes for full copies, rollbacks, sizes and the limit of 32 points are left out. A name that another disk has is freed at once, where the product waits for the operator.
- A site whose log goes back, as after a forced quorum. It raises its version above its newest note. A third site. Clocks that differ.
- More than one paused process at a site. A process that reads its record and its disks at different moments.
- In an upgrade, there is one group, and the site of 0.4.0 gets fresh listings and is not paused. It also tells copies apart as format 5 does, so that its own bugs hide no others.

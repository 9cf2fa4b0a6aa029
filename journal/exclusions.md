**Superseded by [levelling](levelling.md).** A slot now does without an absent drive for all its disks at once.

# Excluding an absent replica's orphan writes

A dead gateway may have left a write on replica C alone. While C is away, a read of A and B must make sure that this write never shows later. It used to do so block by block, by writing
what it returned under a new stamp. That copied everything that guests read. An *exclusion* does it once for the whole disk.

## The rule

The gateway of generation *g* runs the consistency check without C, and restamps only the blocks on which the others differ. Then the log records the exclusion of C before *g*.
From then on, a version on C is *ruled out* if it is in the top layer, of a generation before *g*, and higher than what the reader has from elsewhere.

## Why that is safe

**Call a replica *complete* if it has, for each block of the top layer, the last version before *g* that was acknowledged or read, or a later one.**

1. **A and B are complete when the check ends.** Such a version was on a quorum, and so on A or B. The check heard both, trusted and caught up, and wrote the higher version to both wherever they differed.
   A write of *g* that is still under way could hide a difference and then die with its gateway. So this check, unlike an ordinary one, waits for that write.
2. **A and B have no orphan of their own,** since they agree, and the generations before *g* are fenced. An incoming replica is heard like the others.
3. **C cannot pass an orphan on before everybody knows.** The event is refused unless C has been absent since the check began. C's return is a later epoch, and reads and resyncs drop the answers of other epochs.
4. **Every replica but C stays complete.** A rebuild needs both others, and a backfill two of the three, so each has a complete source. A drive that goes back is verified from a replica that was present then.
   One that goes back to before C left [is untrusted](bugs/exclusion-rules-out-the-last-copy.md), since it could not get back what it shared with C. The voters [check](bugs/unchecked-exclusion-distrusts-intact-drives.md) that each replica has recorded C's departure.
   A node that is given the slot later begins empty, and is not excluded.
5. **So no right answer is ruled out.** Every read quorum has a complete replica, and whatever C has above that one's version was neither acknowledged nor read. C's copy still counts when it has the same stamp, as when the others are damaged.
6. **No orphan shows.** Reads and resyncs are the only ways out of C. The exclusion ends with a check of all replicas, whose restamps outrank C's orphans on a quorum. That check too waits for writes under way.
7. **Another crash needs another exclusion.** Reads do without C only in generation *g* itself. A later exclusion replaces the earlier, because its check has either heard C or excluded it again.

These corners needed rules of their own:

- **C's orphan hides what C has in a sealed layer,** and only top layers were compared. If the other answer is from beneath the top layer too, the read needs both A and B, which is [a known issue](bugs/read-beneath-an-orphan-needs-both-others.md) if one is silent.
  If their copies are damaged, it [reads the sealed layers alone](bugs/excluded-orphan-hides-a-good-copy.md).
- **Another replica's orphan may lie above C's.** When that one is undone, [C's is still ruled out](bugs/undone-orphan-restores-an-excluded-one.md).
- **A transfer copies old stamps into the top layer.** C would acknowledge one and keep its orphan, which would leave the block with one copy. So C refuses such writes, and prunes nothing on their account.
  It may have acknowledged some before it left, so [a coalesce begins anew](bugs/coalesce-under-an-exclusion-loses-a-write.md).
- **After an accepted loss C may have the last copy.** The exclusion then ends for that slot, unless [only a verifier was given up](bugs/giving-up-a-verifier-ends-an-exclusion.md) and the third replica is verified.

The argument assumes that the log keeps what it has committed. So a replica answers a read that may rely on an exclusion only once its store has recorded that entry.
If [a forced quorum gives it up](bugs/forced-quorum-gives-up-an-exclusion.md), both stores that answered are untrusted, and the slot waits for the operator.

## What was not chosen

- **A new stamp without data** needs a kind of version that means "see beneath", in the store's format and in every reader of a chain.
- **C deletes its orphans itself.** A store cannot lower a version, and emptying the layer is the bulk copy again.
- **The gateway logs that it has no write under way since C left.** That is simpler, but does nothing when a host dies with both its gateway and its node.

## How it was checked

Each rule above has a story in `exclusions.rs`, and a mutant that the story catches. The simulator's aim `absent-orphans` stops a replica right after it alone has stored a write.

A second attack found [one way to lose a write](bugs/exclusion-rules-out-the-last-copy.md), with old drives. It also added `no_answer_is_wrong_whatever_happens_while_a_replica_is_excluded_or_left_out`, which holds the ends of
exclusions and inspections up, among gateway crashes, reboots, losses of power, wipes, drains, snapshots and coalesces. Sixteen of its seeds run with the tests. Over a thousand more gave no wrong answer.
Two more stories found nothing: a roll-back under an exclusion, and a clone that is flattened and migrates under one.

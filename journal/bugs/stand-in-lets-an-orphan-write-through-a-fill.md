# A stand-in let an orphan write through a fill

**Found** when every absence began to get stand-ins. The story `what_a_levelled_drive_hides_shows_neither_before_its_fill_nor_after` had only ever met a vacant seat. With a stand-in it broke promise 6: a clone read "monday", and later a write that had been ruled out.
Release 0.3.0 has the same code, so a planned wave can meet this there. That was not run.

## The cause

A returns with an orphan write in an object that no other replica has. Its fill hears B and the stand-in S, and neither lists the object.

Two shortcuts then met. Sources with equal digests are *alike*, so that one of them may answer the further questions alone. And what a stand-in lacks counts as no difference, since it lacks nearly everything.
S is the last choice, but B had just restarted and was backing off. So S alone answered that its runs were empty, nothing seemed to differ, and A regained its seat with the orphan.

## The cure

A stand-in no longer answers for the sources that it is like. The alternative was to count its empty runs when it answers alone. That would have put the knowledge of who else has answered into each comparison.

The story now plays every trick with and without a stand-in, and the mutant `stand_in_answers_for_its_like` restores the bug. The model did not find it, because it has one block and no digests.

# A clone whose bound an earlier release had lost showed its origin's later data

## How it showed

Release 0.2.0 kept no bounds. If it removed a clone's snapshot and the next one, nothing said when the base was sealed. A forced quorum that undid the clone's purge or flattening then gave the clone a base with later writes in it.
[A proof](given-up-removal-changes-a-snapshot.md#what-remains) showed that no read can tell those from the right data. It did not show that the read must succeed.

## Fix

When a loss is accepted after a forced quorum, the state *guesses* the missing bound on the safe side: the base may have been sealed after its first generation. Nearly all its blocks then give `EIO`.

Release 0.3.0 has kept some of those lost bounds as if they were exact, and nothing tells them from the right ones. So only a seal that format 4 has seen in a record counts as known. That takes in some sound clones of release 0.3.0.

| Option | Verdict |
| --- | --- |
| Guess only where the kept bound is visibly wrong. | One more coalesce under release 0.3.0 hides that, so most old clones would have kept the bug. The story has that case. |
| Guess for every base that is not known, for good. | Sound data of release 0.3.0 would be unreadable, with no way out. |
| The same, but `disk recover` ignores a guess. | Built first. But status recommends that command for any lost block, and it promises older data. |
| The same, but only `disk recover --take-doubtful` ignores a guess. | Chosen. No read shows later data unless the operator asks for just that. Even then a recovery takes no write that is known to be late. |

The guess is made once, at `accept-loss`. Worked out at each read, it would also have followed a flattening of the origin, which leaves the same trace in the disk's record.

## The rest of the kind

Release 0.2.0 also lost the bound of a roll-back when it coalesced that layer. A snapshot then showed the data of another branch, which a new story confirmed. That bound is now guessed too, if such a branch exists.

## Cost

After a forced quorum and an accepted loss of its origin's data, such a clone must be restored or recovered, even if no lost change had touched its base.

## What remains

A loss that an earlier release has accepted gets no guess. Take two such clusters, in which the origin wrote a block just before the lost seal, and just after it. The merge has left the same records and stamps in both.
The first clone is sound, and what users have stored must open whole after an upgrade. So the second is read too, as that release has read it since the loss.

## Test

The two stories that end with `although_an_earlier_release_lost_its_bound` were expected failures. They, `a_recovery_gives_such_a_clone_its_sound_blocks_back` and the story of the roll-back fail without the guess.
`a_base_whose_seal_is_known_keeps_its_sound_blocks` guards the other side, and `a_recovery_gives_such_a_clone_no_later_data_unless_the_operator_asks_for_that` the plain command. All are in `lost_bounds.rs`.

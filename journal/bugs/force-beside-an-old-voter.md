# A quorum that is forced beside a voter of 0.3.0 has two outcomes

## How it showed

Three nodes of 0.3.0 lost power. `n1` came back with the new program, `n3` with the old one and an empty folder, and `n2` stayed off. We ran `force-quorum`, which said "not safe", in seven such clusters.

| Runs | What followed |
| --- | --- |
| 4 | The format rose, and the disk was marked. `n3` stopped, so the command said "there is still no quorum", with a wrong cause. In the three runs in which we then upgraded `n3`, the quorum came by itself. |
| 3 | The format stayed at 3, and no disk was marked. The command had said that every attachment ends, and that the format rises. |

With the new program on both, the one run that we made rose and marked the disk.

## Cause

The outcome depends on who wins the election. Only a leader [raises the format after a forced quorum](../lost-changes.md), and one of 0.3.0 does not. `n3` had fetched the log of `n1`, so it could lead. Status showed that in a further run with format 3.

We had guessed that the old voter's term began the era, which says nothing of its cause. That was wrong here: the log of such a run had a term of era 1, at 0.71 of the era's terms, which means "forced with a loss".
So the attachments would have ended at the format's next rise, long after the command.

## Fix

In format 3 the command asks each running voter for `/self/boot`, which now names the newest format that the program knows. It refuses if one names none. Three runs of the case above were all refused, and changed nothing.

| Option | Why not |
| --- | --- |
| A field in the voters' reports | Format 3 drops added fields. |
| The format in the heartbeats | `hold_format` lowers it. |
| Let an upgraded follower propose the rise | The old leader would order guests' events first, and then stop and take the quorum with it. |

## The race, and the voter that cannot be asked

A voter of 0.3.0 could still lead if it started between the command's question and the election, or ran at an address that `admin.toml` lacks. We first refused the second case too, and `a_forced_copy_does_not_disturb_an_original_that_holds_its_format_back` failed, since the manual's steps list no such address there.

A candidate for a forced term now says that it would raise the format, in a field that 0.3.0 can neither write nor read. In format 3, a voter ignores any other such candidate. So the two releases share no vote in a forced era.
We meant to go by the link, since one that 0.3.0 dials names no address. But a vote also travels on a link that the voter has dialed.
The cost is that a quorum which needs the old voter waits for its upgrade. It did before too, whenever the new program won.

## What remains

A majority of voters of 0.3.0 that the command cannot ask elects one of its own. No change can mend that program.

## Test

`no_quorum_is_forced_beside_a_voter_of_release_0_3_0` checks the decision, and `no_voter_of_release_0_3_0_comes_to_lead_a_forced_quorum` the votes. The tests have only one program, so the runs beside 0.3.0 were made by hand.
The unasked voter was also staged by hand, with a wiped voter of 0.3.0 at another port. In two runs with the rule and two without, the command ended without a quorum, so those runs do not show what the rule gains.

# A quorum that is forced beside a voter of 0.3.0 has two outcomes

## How it showed

Three nodes of 0.3.0 lost power. `n1` came back with the new program, `n3` with the old one and an empty folder, and `n2` stayed off. We ran `force-quorum`, which said "not safe", in seven such clusters.

| Runs | What followed |
| --- | --- |
| 4 | The format rose, and the disk was marked. `n3` stopped, so the command said "there is still no quorum", with a wrong cause. In the three runs in which we then upgraded `n3`, the quorum came by itself. |
| 3 | The format stayed at 3, and no disk was marked. The command had said that every attachment ends, and that the format rises. |

With the new program on both, the one run that we made rose and marked the disk.

## Cause

We have not traced it. [The term of an era says why it began](../lost-changes.md), and a voter of 0.3.0 draws a term that says nothing. We guess that the old voter was forced first in those three runs, and that `n1` then recovered by its survey, in that era.

## What remains

The second outcome is what 0.3.0 does, so a token whose end was lost counts again. It is open. The runbook now says to upgrade the running voters first.
The command should refuse while one of them runs 0.3.0, which would end both outcomes. We have not built that.

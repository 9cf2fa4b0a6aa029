# Where the documents contradicted each other

The review that made [the list of promises](../tools/audit/promise-list.md) found 14 contradictions at `cdf07e0`. A review that had no part in the code checked each against the documents
at `7a416b0`. Two had gone with a fix. The other twelve remained at least in part, and the documents now agree. **That weakens no promise:** the list is unchanged, and what breaks it is still a bug.

| | The contradiction | At `7a416b0` | Now |
| --- | --- | --- | --- |
| 1 | "No I/O waits for failure detection", but some waits for an election, a verifier or every replica. | Remained. | The README's first lines and promise 4 name the waits. |
| 2 | "A read is never out of date", but an old drive could give a stale read. | One old drive no longer does. Promise 2 did not mention the three cases that are left. | It does. |
| 3 | "Nodes that fail cause no error", but one full replica and one absent give `ENOSPC`. | Remained. | The promise stands whole, and [that case](bugs/write-fails-while-a-replica-with-space-is-away.md) is a known issue. |
| 4 | `EIO` only if every copy is damaged, but also if the only copy of an unacknowledged write is. | Remained, for a copy on a verifier. | nbd.md has that case, and an accepted loss. |
| 5 | A node answers only once it has caught up, and a write is on two drives, but not on a full node. | Remained. | Promise 5 says what its answer counts for, and promise 7 that a rebuild without data is no rebuild. Promise 1 allows one lost drive until that is rebuilt, so it holds as it stands: see `a_replica_that_has_only_the_stamps_does_not_make_up_for_a_second_failure`. |
| 6 | No node serves under a stale epoch, but "stale" was defined so as to make that true. | The README called it a bug, and promise 3 did not. | Promise 3 says plainly that it is not true. [The bug](bugs/acknowledged-under-a-stale-epoch.md) is open. |
| 7 | A blackout needs no operator, but needs `force-quorum` if a zone is missing. | Gone: [a table](../docs/operating.md#how-many-nodes) gives each case, and promises 3 and 7 agree with it. | |
| 8 | Safety rests on no clock, but a slow clock could deceive an attester. | Gone with attestation: [voters recover without clocks](voter-recovery.md). | |
| 9 | Never put a node's data back, but a runbook says to. | Remained. | The guide tells a restored copy, which is safe alone and useless, from the node's own last drive. |
| 10 | Overwriting works in a full cluster, but not over a snapshot. | Remained. | The promise stands whole, and [that case](bugs/overwrite-of-a-snapshot-s-block-needs-space.md) is a known issue. The runbook names it. |
| 11 | `wait` promises three copies, but goes on although a gateway misses a zone. | It now goes on only after every node has compared its copies. Its help did not say so. | The help says that it vouches for the writes from before the call. |
| 12 | Nodes are checked to be safe to stop, but `replace-drive` checked nothing, and `roll` may stall a gateway that is cut off. | `replace-drive` checks, or needs `--force`. The stall was mentioned only in a runbook. | It also stands beside the command. |
| 13 | A wait is harmless, but QEMU's printed options give up after ten minutes. | Remained. | [guests.md](../docs/guests.md) says so, and what a longer delay costs. The delay is unchanged. |
| 14 | The design was to be symmetric, but has a leader and an authority. | Not stated. | [design.md](../docs/design.md#ordering-events) says plainly that it is not fully symmetric. |

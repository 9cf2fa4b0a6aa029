# Second attempts at the upgrade

## The problem

[The upgrade](upgrade-from-format-1.md) had been tested with operators who know from the start which node is dead. A second reader followed docs/upgrade.md on real processes, and let nodes die between its steps.
No run lost data or read wrong data. But some left the operator stuck, and reading the code found two ways to lose committed entries.

| What happened | Found by | Cause | Cure |
| --- | --- | --- | --- |
| The manual's script, repeated with `--without`, waited for ever. | running | Each host's folder had the others' earlier summaries, and copying the folders together overwrote the new ones. | A file's name includes its checksum, and each node's latest counts. |
| n1 had switched, n3 died, and n2 got `--without n3`. It waited for ever for n1 to agree, and neither program had a majority. | running | A node never takes `--without` back, and a node that has switched writes no summary. | A node that has switched passes its plan on. |
| A host rebooted after `--without`, and only a forced quorum could start the rest. | reading | The voter's note was written only by the switch. | A repeat writes it, as long as the new log is as the upgrade left it. |
| n3 had switched alone before it was left out. It then stopped with "another history". | running | The two plans have different terms, on purpose. | If it has not been started, it follows the later plan. |
| A restored node that was upgraded again could vote at once, with a log from before its last votes. | reading | The plan's `--without` vouched for it. | Only the option on that very command vouches. |
| A restored node derived another state under the same term and position. | reading | The plan depends on the log's time of change and on the capacity. | It follows the others' plan. |
| With `--without`, a log that was being fetched again after its loss counted towards the majority. | reading | Its claim was ignored. | It counts only if it reaches its claim. |
| A store with pages in its overflow area was called "corrupt beyond repair", with advice to empty it. | running | The store was opened before the area was checked. The test had only marked the area as used. | The check comes first. The manual's advice then works. |
| A snapshot waited for ever beside a dead node that had lost all its seats. | running | The import lost the seats without marking the drive, so no levelling opened. Maintenance and status go by that mark too. | It marks the drive. |
| A drive that had not verified since a forced quorum counted as verified, or as merely unverified. So a slot that would stall was let through, and `accept-loss` could have cut no guest off. | reading | The old program judged such a drive at its rejoin, and today's when the era begins. | The import doubts it as a forced quorum does. |

## Why a plan may be followed

| Option | Verdict |
| --- | --- |
| Ignore `--without` if all summaries are there. | A host that missed the copy is still stuck, and so is one whose neighbour ignores the option. |
| Let a node take `--without` back. | Another node may have switched on its word, so two plans could each count on it. |
| Pass on only that a node has switched, and derive its plan again. | A restored node has another summary, and derives another plan. |
| Pass on the plan. | Chosen. It costs one copy of the state for each node in the folder. |

X follows Y's plan only if X has not agreed to do without Y. Any plan that counts on X therefore counts on Y too, and Y agreed to it before it switched. Agreements only grow, so Y's plan is that one or a later one.
A plan is void once any store has rejoined in a later epoch, which shows that the old program has run since.

## What held

- 77 random histories of the old program took the manual's steps host by host, with kills of `paddock upgrade` at random moments. Every disk and snapshot matched a model, also with one node killed afterwards.
  Between them they had forced quorums, killed imports, all processes killed in mid-write, 60 corrupt places in one store, a return to the old program after preparing, and a node restored from an old copy after the upgrade.
  In twelve more the script stopped early, because the old program rightly stalls without a node that has switched. The eight that were repeated without that demand passed.
- Six stores had sectors of their last write put back, from one sector to a third. All were upgraded and read right.
- A coalesce of 300 MiB into a reopened layer was killed halfway, once as the top layer and once under a snapshot with a clone. All read right, before and after the merge.
- The old program wrote and took a snapshot after one node had switched, with five nodes and with three. The others' later plan won, and the early node caught up.
- A cluster of three with a dead node and two killed ones was refused. The old `force-quorum` and `accept-loss` let it through, and the dead node followed later.

## Two tests, read again

- The large simulated store loses power only at syncs and truncations. That is enough: the device then keeps any subset of the unsynced sectors, which includes what an earlier cut leaves, and the small store is cut at every write.
- `no_host_switches…` compared only the stores' heads, so it would have passed if preparing had overwritten data. It now also reads each prepared store anew by its old checksums.
  Whole files cannot be compared there, since preparing writes to free pages by design. `dev upgrade` checks all nodes before it prepares one, so its refusals leave every byte, except that of an unreadable page of data.

## What was left

| The case | What a run showed | Now |
| --- | --- | --- |
| A client that the old gateway could not see gets no key, and a new gateway that sees it takes it for a new client. | [A wrong answer and a lost write](bugs/upgrade-forgets-an-unseen-client.md). | Cured. |
| An operator who gives `--without` on a restored node vouches for it. | It gets a voter's note. | A stated limit, with a test. Nothing on a restored node shows that it has voted since: the summaries hold its earlier plan only if the operator has gathered them once more. |
| A left-out node had switched alone, and has been started. | It stops with "another history", and the others go on. | The manual says to rebuild it, and a test does. |
| The old program runs on the others after one node of three has switched, and one of them then dies. | The last waits for a summary that the first can no longer write, and has no majority without it. | The manual has the way out, and a test the refusals. |

That way out was run with both programs: empty the first node, run the old `accept-loss` for the dead one, and upgrade without that. The writes from before and after the early switch read right.
A cure would have to keep the first node's old log and store, although two of three copies are then gone or stale, which needs an operator's word anyway.

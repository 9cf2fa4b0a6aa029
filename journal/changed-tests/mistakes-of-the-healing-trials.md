# Changed checks: four mistakes that failed ten of 20,000 seeds

Outside testing ran 20,000 fresh seeds with the rules of 0.4.0. Ten failed by a mistake of the simulator's own, which ended their runs before the last checks. No seed or limit has changed.
Nine of them still failed on the code before these changes, and pass after them. 820017324 no longer failed, since other changes had moved its timing.

| Seeds | The mistake | The check now | Why it is as strict |
| --- | --- | --- | --- |
| 820001635, 820009237, 820013153, 820014323 | A gateway that has saved for its successor runs nothing. A new view can still queue a floor check's reads, and the invariant "no work is left after polling" then failed. | `Gateway::check_invariants` leaves out the table of operations while the gateway is saved. | All other invariants hold as before, among them that each guest's piece is in one place. The table is checked up to the save, and again as soon as the gateway goes on. |
| 820018151 | A write may get `ENOSPC` only if its slot was full. The check took the slot from the gateway's view, and a successor has none at first. | Without a view, the slot comes from the log's head. | The error still needs a refusal in that very slot since the write began. |
| 820012147, 820017324 | Probes run at the pace of the run's short lease. Those of over seven nodes fill the slow link by themselves, so such runs get the real interval. But only the nodes at the founding were counted. | If the cluster has over seven nodes when the trial begins, it gets the real interval, and its hosts restart in turn to read that. | The load, the link and the limit for a request are the same, and so is every run with up to seven nodes. **Larger runs have fewer probes on that link than before,** as many as a real cluster has. That now includes runs with `--aim steady-load`. |
| 820004337, 820005744, 820006422 | `accept-loss` keeps a drive out of all its slots until an operator releases it. The trial beside a hung node allowed for that only in the slot whose loss was accepted. | The trial is repeated if each waiting request's disk waits in a slot that lacks such a drive, and has no two holders that answer. | Promise 4 allows that wait. The trial is repeated once those slots have three running holders, and nothing excuses a second failure. A move's incoming replica is no holder, so [the stall of seed 820016078](../bugs/move-outlasts-its-holder-s-return.md) is not excused. |

## Half of the upgrades begin in format 4

The new feature `LastRelease` comes last in the list, so a seed draws the same other features as before. Together with `Upgrade` it founds the cluster in format 4, and alone it does nothing.

An independent review found three of the four as strict as before. The trial of a slow link is not: above seven nodes it has a lighter load, and fresh processes.

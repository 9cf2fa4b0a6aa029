# Changed tests: the audit and the outside checker

No scenario of the audit had to be changed after [its first full run](../promise-checks.md#the-audit-after-the-first-batch-of-fixes). The two that failed had found a bug.
Two were changed after [the second](../promise-checks.md#after-the-second-batch-of-fixes).

| Scenario | Why it was wrong | What is as strict |
| --- | --- | --- |
| `stale_guests_*` | A guest had only read at a migration's destination. The migration was cancelled, that gateway was killed, and the source opened the disk. The event log shows that this barred the destination, [as documented](../../docs/ownership.md#migration). The model knew only of sources that lose a disk. | A destination may be barred only if the guest was there, without a successor's write, at the cancellation. Any other unexpected bar still fails. |
| `hostile_gateway` | It required a healthy status just after it had removed a snapshot. Status is now [degraded after a coalesce](../bugs/wait-passes-with-two-copies.md#cost) until the replicas have compared the disk. It named the node n1, and not the attacker. | At that moment the only exception allowed is `WRITES_MISSED` that does not name the attacker. Then `wait` must succeed, and the former assertion hold, while the attack goes on. |

`damaged_copies_are_never_data` failed once (seed 9123), when a read of the final read-back waited for a node that had been killed. That node had the only good copy of a block of which the scenario had damaged two.
The record shows one read of the block in between, and no write. A read takes its data from one replica, so it finds no damage if that has the good copy. In an experiment with twelve such blocks, one read each left four
with both copies damaged, and no damage that a node had noticed stayed unrepaired. The wait is right, and the scenario had relied on its load to read or overwrite the block. It now runs `paddock scrub`, which must succeed, before the read-back.
Its assertions are unchanged.

`sick_hosts_*` failed once while it was new (seed 8713). It had taken the descriptors from a node that was still starting. The node said that it could not open its store, and exited, and
`paddock dev` restarts nothing. The shortage now begins once the process serves its metrics. The scenario still fails at `cdf07e0`, where a running node ended for that.

A review that had a part in neither change has read both. The second is as strict: a process that cannot open its store may refuse to start. The first keeps every assertion about answers,
but its scrub would also hide a read that met damage and left it unrepaired. So it is weaker in that, although the old form found that only by chance.

The outside checker was always run unchanged first, and its failures are recorded as such. A ported copy then reached the checks that lie behind those failures.

| Scenario | Why it was ported | Is the port as strict? |
| --- | --- | --- |
| All that readmit a host | Its guests are one process, which stayed barred. The port passes `force`. | Yes: it ends the old guest first, and its checks are the same. The port is no longer needed. |
| `requests` | Its 64 connections overwrite each other. The port names its program in `shared_writers`. | **No.** It shows only that the setting works. By default V17 is broken. |
| `full_stores` | An overwrite may meet a hang-up. The port judges the repeated write instead. | For space, yes. It no longer notices the hang-up. |
| `backups` | It exports while a zone is away. The port passes `--unreconciled` then. | For the bytes, yes. It no longer notices that a plain export waits. That wait has gone, so the port is no longer needed. |
| `stale_epochs` | A write to a node has one more field. | Yes. Its control, a current write, is still accepted. Writes have lost that field again, so the port is no longer needed. |

## Review

By a review that had no part in the two changes to the audit, from their differences. They were not run, and the outside checker's ports were not reviewed here.

- **`stale_guests_*`** is narrow, and judged from the model's own record of where the guest is. The documents do bar such a destination. Like every other entry in that record, the excuse then lasts for that disk and gateway until the scenario ends.
- **`hostile_gateway`** is **a little weaker.** It allows any `WRITES_MISSED` that does not name the attacker, and does not require that it names the node which coalesced. It then waits for a healthy moment, where any moment had to be healthy.
  A lie that status attributed to nobody, and that came and went, would pass. One that lasts, or that is attributed, still fails.

`hostile_gateway` has since been made strict again. Just after the coalesce, the only exception allowed is a `WRITES_MISSED` that nodes alone report, and the bound on the used space holds there too.
After the wait, the former assertion must hold at ten moments half a second apart, which nothing has picked, while the attack goes on.

`hostile_gateway` then failed now and then, because the status just after the last removal of a snapshot named the honest g1. The scenario was wrong. A removal makes epochs.
A replica that has installed the next one refuses a write that the other two have acknowledged, so g1 owes a hint, and status says so. A review measured this on the scenario's cluster and load, with no attacker.
Status named g1 within 1.5 s in 18 of 24 rounds of eight removals, and in 11 of 12 rounds of changes of weight. It did in none of the 36 rounds without an epoch.

That one status may now name g1 beside the nodes. It still fails if it names the attacker g2, nobody, or a gateway that the leader does not hear. With four names at most, the list is never cut short.
The wait and the ten statuses after it are unchanged.

A review that had no part in the change to `hostile_gateway` tried its pattern, which still rejects g2 in any position, and ran it three times. It is as strict, except that this one status may name g1, and a node names only its last hinter.

## `catalogue_in_a_random_mix`

Its first run failed because its 16 clients were hung up on. The scenario had stopped their gateway, and had not allowed for that.
It now allows hang-ups, as `backups_in_a_random_mix` does. Its faults and its checks of data are the same.

## Four scenarios that had outlived their mechanisms

They failed in a whole run of the audit at `a744c78a`. Each has passed once since its change.

| Scenario | What was wrong | Now |
| --- | --- | --- |
| `lost_blocks_outlast_a_coalesce` | It waited for status to name blocks that nobody had read. A coalesce used to read them, and now reads no data. | It reads the snapshot's lost block before the coalesce, and demands `EIO`. So the coalesce meets one loss that is known and one that is not. Every assertion stays, and the count of errors is higher by that read. |
| `stale_guests_on_the_nodes_own_gateways`, seed 49067 | After a refused command, the model opens a held disk from a new process, to end the hold of a guest that it has ended. Here that guest still ran, and its gateway had just restarted. A second process is now rightly refused, so the model never got to see that its command had nothing left to do. | It does that only if it has no guest of the disk. No fault or check has changed. |
| `hostile_gateway` | It spoke version 1 of the data messages, so no node understood any of them. Its own check of that failed. | It speaks version 4, whose header has two more numbers, and so also draws longer messages. No check has changed. |
| `cloned_gateway` | Its clone listened at another path. A program is another client there, so the clone rightly refused its guests. | The clone's folder is mounted in the original's place, as on a cloned host. That holds for `cloned_node` too. No fault or check has changed. |

A second reading agrees with all four. The first now reads one of its lost blocks early, but the other still meets the coalesce unknown.

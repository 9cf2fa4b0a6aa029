# Changed tests: the audit and the outside checker

No scenario of the audit had to be changed after [its full run](../promise-checks.md#the-audit). The two that failed had found a bug.

The outside checker was always run unchanged first, and its failures are recorded as such. A ported copy then reached the checks that lie behind those failures.

| Scenario | Why it was ported | Is the port as strict? |
| --- | --- | --- |
| All that readmit a host | Its guests are one process, which stayed barred. The port passes `force`. | Yes: it ends the old guest first, and its checks are the same. The port is no longer needed. |
| `requests` | Its 64 connections overwrite each other. The port names its program in `shared_writers`. | **No.** It shows only that the setting works. By default V17 is broken. |
| `full_stores` | An overwrite may meet a hang-up. The port judges the repeated write instead. | For space, yes. It no longer notices the hang-up. |
| `backups` | It exports while a zone is away. The port passes `--unreconciled` then. | For the bytes, yes. It no longer notices that a plain export waits. |
| `stale_epochs` | A write to a node has one more field. | Yes. Its control, a current write, is still accepted. Writes have lost that field again, so the port is no longer needed. |

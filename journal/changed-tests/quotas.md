# Quotas

| Test | Why | What is as strict |
| --- | --- | --- |
| `no_way_of_adding_bytes_passes_a_quota` | It expected a project to fill its quota beside a disk in the trash, and to take a snapshot beyond it. Those were [the bug](../bugs/project-escapes-its-limits-and-quota.md). | The project is refused both, and an operator must still succeed with both. |

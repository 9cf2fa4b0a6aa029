# Four commands said something untrue

An independent test of the operator's tools found these in plain use. Only the first fix costs anything: a node that was removed by mistake must join anew.

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| `node undrain` brought back a node that was removed "for good", with its old folder and credential. | It changed any node's intent. | The API refuses `undrain` and `drain` once a removal is complete. | `a_removal_that_is_complete_cannot_be_cancelled` |
| `disk flatten` ended as `not_found` if its disk was renamed meanwhile. | It asked for `NAME:ID` while it waited. | A command that waits for a disk's job looks for the id once that name is gone. | `a_command_that_waits_for_a_flattening_follows_its_disk_through_a_rename` |
| `disk take-over` said that any gateway may open a private disk. | The message was older than private disks. | It names tokens and the project's trust. | `a_project_s_disk_cannot_be_opened_at_a_gateway_that_it_was_never_given_to` |
| `disk remove` said that a lack of space purges the trash. | That rule [had been removed](trash-is-purged-early.md). | The words are gone. | The transcript `disks` |

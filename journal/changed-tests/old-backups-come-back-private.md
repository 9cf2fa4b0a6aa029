# The tests of old data restore their backups at a node's gateway

`all_that_was_stored_in_format_2_opens_whole` and `all_that_was_stored_in_format_3_opens_whole` imported an old full backup and applied its diff at a standalone gateway. Since 9f580d5f they do both at a node's gateway, assert that the disk is private, and open it to all before they read it.

A reviewer who did not write that change found it as strict about data: the same files are restored, and the same checksums are compared. It also asserts more, the privacy.

It no longer shows two things:

- That an old full backup can be imported at a standalone gateway. `a_backup_of_an_earlier_release_comes_back_private` does, for one of release 0.3.0.
- That `import` and then `apply` work there with no step between. They do not, [on purpose](../bugs/restored-disk-is-open.md#cost), and the changelog has the step.

No smaller step ends the loss. An old backup cannot say whether its disk was private, and whoever may apply a diff to a disk can also read it.

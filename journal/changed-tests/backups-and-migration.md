# Changed tests: backups, snapshots and migration

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *membership* `a_destination_that_only_opens_never_gets_the_disk_even_while_the_source_is_absent` | It took a refused attachment as the sign that the disk had not moved. A destination may now attach the disk of an absent source, in order to settle its reads. | It asserts that the source still owns the disk after that attachment, and that cancelling the migration fences the destination. |
| The transcript `disks` | A disk's JSON has the new field `unfinished`. | Nothing else in it changed. |

# A voter believed a stale note after `notes` was changed and changed back

## How it showed

By reading, and then in a unit test. With a log that was lost meanwhile, the voter would have voted once it had fetched only as far as the stale note.

## Cause

A process knew only the folder that its own configuration named.

## Fix

An extended attribute of the data folder names the last folder of notes, and a process that uses another one, or none, removes it.
That does nothing on a file system without such attributes, or if the drive is exchanged together with the setting. The operator's guide says to delete the folder then.

## Cost

None.

## Test

`notes_are_not_believed_after_the_node_has_run_with_another_folder_or_with_none`.
The case without attributes is open: `notes_are_not_believed_after_a_run_with_none_although_the_data_folder_keeps_no_attributes` is an expected failure.

# A voter believed a stale note after `notes` was changed and changed back

## How it showed

By reading, and then in a unit test. With a log that was lost meanwhile, the voter would have voted once it had fetched only as far as the stale note.
Found by an attack on [another fix](note-is-believed-whoever-wrote-it.md).

## Cause

A process knew only the folder that its own configuration named.

## Fix

The node records its last folder of notes, and a process that uses another one, or none, removes it. The first form of this had only an extended attribute of the data folder, which some
file systems lack and an exchange of the drive takes away. A file beside the credential, or in the service's state folder, now names it too.

A stale note that escapes both is no longer enough to vote. The process in between began [a later boot](copy-of-a-voter-votes-beside-it.md), so the voters ignore the one in the note.

## Cost

One more small file.

## Test

`notes_are_not_believed_after_the_node_has_run_with_another_folder_or_with_none`, `notes_are_not_believed_after_a_run_with_none_although_the_data_folder_keeps_no_attributes` and
`a_voter_does_not_vote_by_its_note_once_a_copy_of_its_drive_has_voted`.

## Attack

By reading: a wrong record can only remove notes, which is always safe, and only those in a folder on a tmpfs. Nothing was found.

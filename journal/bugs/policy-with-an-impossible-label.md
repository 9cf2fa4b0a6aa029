# A policy whose label no disk could have backed nothing up, and nothing warned

`backup.toml` is full of lines like `every = "1day"`, so an operator may well write `label = "backup = nightly"`. The runner took that for the key `backup `, with a space, which no disk can have. It selected no disk, so no backup was ever overdue. Only the count of disks in `backup status` showed it. Mirrors read their label in the same way.

Spaces around the `=` are now dropped. A label or a `group_by` that the cluster would refuse on a disk is refused in the file too, by the same function.

A label that is valid but mistyped still selects nothing. The guide to backups now says to check the count.

Tests: `spaces_around_a_label_s_key_and_value_are_no_part_of_them`, and three cases of `a_mistake_is_refused_with_its_place_and_without_the_file_s_secrets`.

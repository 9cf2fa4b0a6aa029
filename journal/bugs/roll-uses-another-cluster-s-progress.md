# A roll skipped the nodes whose namesakes in another cluster had been rebooted

## How it showed

Found by a trial of the operator's tools, on real processes. Two clusters had the same node names, and their configurations were in one folder. A roll of the first failed halfway.
A roll of the second, with the same command, skipped two of three nodes and succeeded.

## Cause

Both used `roll.json` in that folder, and the file did not say whose it was.

## Fix

Each cluster has its own file, `roll-CLUSTER-ID.json`, which also names the cluster inside. A roll that is given another cluster's is refused, also with `--restart`, and leaves the file alone.

## Cost

The file has a new name, so a roll that an earlier program began needs `--progress roll.json`. It also has a new field. One without it is taken to be this cluster's.

## Test

`a_roll_neither_uses_nor_removes_the_progress_of_another_cluster` and `the_rolls_of_two_clusters_whose_configurations_share_a_folder_keep_their_progress_apart`, and `a_roll_is_resumed_under_another_name_of_its_configuration`

## Attack

A trial started the rolls of two clusters at the same moment from one folder, and let one or both fail; no roll that succeeded had skipped a node.
But at first they still shared one file. Both passed the check while there was none yet, and one then overwrote or removed the other's progress. That is why each has its own.
The file was next named after the configuration. Another trial showed that a link to the configuration then got a second file, whose leftovers made a later roll skip nodes. That is why it is named after the cluster.

On real processes, a failed roll now resumed under a link to its configuration and left no file behind, and two clusters' rolls from one folder each rebooted every node once. But at 1d5052c8 two separate configurations of one cluster in a folder share the progress file and not the lock, as they did when it was `roll.json`. A second roll then took the first one's running wave for an interrupted one and repeated its command, and two zones were down at once.
A roll now also locks a file beside its progress, which stays behind empty (`a_second_roll_is_refused_although_it_has_a_configuration_of_its_own`).
A third trial saw the second roll refused, but also that root's leftover lock shut another user's roll out. A roll now only reads that file (`a_roll_needs_no_right_to_write_the_lock_that_another_user_s_roll_has_left`).
A fourth found that a lock which was made under a umask of 077 still did. A roll now gives a new lock mode 0644, whatever the umask (`a_roll_is_not_shut_out_by_the_lock_that_another_user_s_roll_has_left_under_a_strict_umask`).
It changes no file that is there already, and makes none through a link (`a_roll_neither_makes_nor_changes_a_file_to_which_its_lock_is_a_link`).
A lock that somebody has made unreadable by hand still refuses the roll. It must, since another roll may hold it.

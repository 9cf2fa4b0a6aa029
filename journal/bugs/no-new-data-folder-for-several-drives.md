# Two runbooks ended in a refusal on a node with several drives

An independent test of the runbooks found this. They gave a node a new data folder with `node replace-drive --data`. That refuses a node with several drives, and named two commands that cannot do it either.
On a node with one separate drive, it moved the store into the new folder without saying so.

No command is needed: a node that starts with an empty data folder keeps its drives, and fetches the event log. The manual and the refusal now say that. The question and the result of `replace-drive` name the new store's path.

The end of `as_root_a_node_joins_with_several_drives_and_finds_them_under_other_names` follows that advice.

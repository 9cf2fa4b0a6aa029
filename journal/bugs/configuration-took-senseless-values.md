# The configuration took values that make no sense

## How it showed

`store_memory = 2` was taken, and gave each store the least memory there is. `data = "~/data"`, or a space at the path's end, silently made a new, empty data folder.
`socket = ""` gave "Address already in use", and `vhost_folder = ""` made sockets of the empty files beside the configuration.

## Cause

Only the command line checked its values.

## Fix

`Config::load` checks them once, and sizes share the command line's parser.

A path with `~`, a variable or a stray space is refused only if nothing is there. Refusing it always would stop a node that has had its data in such a folder since an earlier release.
Expanding `~` was no option either: that node would then start on an empty folder, and under systemd the home is not the writer's.

## Test

`a_value_that_makes_no_sense_is_refused_with_its_key_and_what_to_do`, and its neighbours in `runtime/daemon/tests/config.rs`.

# Two refusals give useless advice about a drive of a known node

## How it showed

Outside testing repeated `join node` on a host that had been installed anew under another hostname. The only advice for the node's own drive was `--erase`.
It also gave `inspect` a drive without its data folder, and `authority.pem`. The command advised naming `authority.pem`.

## Cause

A drive's label has only the id of its node, and both commands needed the name. `join node` refused the drive before it had read the token, which has that name. `inspect` derived the key from the id, as if that were the name.

## Fix

`join node` refuses another node's store once it has read the token, and names the node if the token does. Either way it advises `--name` first.
`inspect` says that it lacks the name, and advises `credential issue`, whose file has the key. That needs no new option.

## Cost

None.

## Test

`a_host_that_is_installed_anew_joins_with_the_drives_that_it_had`, `a_drive_is_refused_untouched_without_its_key_and_opens_with_a_new_credential`

# A vhost-user socket that was asked for during a shortage of descriptors never appeared

## How it showed

The empty file stayed a file long after the shortage had ended.
Found by the outside check of cdf07e0.

## Cause

A failed scan of the folder was not repeated until the folder changed again.

## Fix

Such a scan is repeated every 100 ms.

## Cost

None

## Test

`a_socket_that_is_asked_for_while_the_gateway_is_out_of_descriptors_appears_afterwards`

## Attack

Read every way in which a file can come or go. One that was renamed into the folder, as tools for configuration do, was not noticed until the folder changed again. It now is
(`a_file_that_is_renamed_into_the_folder_becomes_a_socket`).

# A vhost-user socket that was asked for during a shortage of descriptors never appeared

## How it showed

The empty file stayed a file long after the shortage had ended.

## Cause

A failed scan of the folder was not repeated until the folder changed again.

## Fix

Such a scan is repeated every 100 ms.

## Cost

None

## Test

`a_socket_that_is_asked_for_while_the_gateway_is_out_of_descriptors_appears_afterwards`

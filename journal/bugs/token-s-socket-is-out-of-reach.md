# A token's vhost-user-blk socket could not be reached if its disk had a long name

## How it showed

An independent test of the connectors got `AF_UNIX path too long` for a disk with a name of over about 60 characters.

## Cause

The gateway renames each socket into place, so it never met the limit of 107 bytes that a hypervisor does.

## Fix

Such a token also gets the socket `~TOKEN`. Giving that to every token would double the gateway's sockets.

## Test

*cluster* `a_token_of_a_disk_with_the_longest_name_gets_a_socket_that_can_be_reached`

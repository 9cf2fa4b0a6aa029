# A test of the NBD listener has moved

`a_dead_gateways_socket_is_replaced_but_not_a_live_ones_nor_a_file` went with its code to `runtime/socket-file`. It now also checks that the live socket's owner sees no client.

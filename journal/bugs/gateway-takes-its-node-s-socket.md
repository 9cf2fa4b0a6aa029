# A gateway that joined on a node's host kept the node from starting again

## How it showed

Found by a trial of the operator's tools, on real processes. `join gateway` failed there, since both wanted the default socket, but left its service enabled. At the node's next restart the gateway took the socket, and the node did not start.
The help of `replace-drive` also prescribed a `join admin` that is refused on a node's host, for want of `--name`.

## Cause

Nothing compared the new configuration with the one beside it.

## Fix

`init` and `join` refuse a socket that the node or gateway in the same folder has, before they write anything. The help names `--name`.

## Cost

None.

## Test

`a_gateway_is_not_set_up_on_the_socket_of_its_host_s_node`

## Attack

With the real program, but without systemd, a trial joined a gateway in a node's folder. The node's socket was refused, and another was accepted.
At 6634b685 it missed the same socket behind a symbolic link or `..`. It now resolves both folders.
At 75304a6d the real program refused both.

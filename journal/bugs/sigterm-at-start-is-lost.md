# A SIGTERM in the first moment of a process was lost

## How it showed

The process ran on, until systemd killed it 20 s later.
Found by the outside check of cdf07e0.

## Cause

The library installs the handler before it records what the handler is to do.

## Fix

The signals are blocked while their handlers are installed.

## Cost

None

## Test

`a_node_stops_at_whichever_moment_of_installing_its_handlers_it_is_told_to`

## Attack

The installation of the handlers was read, with no finding.

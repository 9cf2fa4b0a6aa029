# A first node that had once failed to save the voters' addresses never tried again

## How it showed

By reading, and then in its test. The file stayed missing until the node's next start. Had that start been with an empty drive, the node would have known nobody to ask.
The record does not say who found it.

## Cause

The addresses are saved once for each start, and a failure was only logged.

## Fix

The save is repeated after a second, and then less and less often, as [a gateway's](gateway-outlives-its-contacts.md) is.

## Cost

None.

## Test

`a_first_node_saves_the_voters_once_it_can_although_it_could_not_when_they_joined`

## Attack

By reading only, and nothing broke. There is one save for each start, so a repeat cannot overwrite a newer list. The file is replaced in one step.

The list can be out of date, since it is taken from the first view of each start, and it is missing if the node ends before any save succeeds. A node with an empty drive then waits until the leader probes it, which it does
once the node is `Out`. That costs time only: without its note the node never votes alone.

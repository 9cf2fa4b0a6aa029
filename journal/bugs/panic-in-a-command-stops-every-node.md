# A panic in a command would have stopped every node for good

## How it showed

A review of the code found that a command was first applied once it was committed, and again at each start. No command is known to panic.

## Fix

The node that takes an admin's command first applies it to a copy of its state. A panic then ends that node, and any other at which the client repeats the request, but they all start again.
This does not cover a panic that needs an event between the trial and the commit, an enrolment, or events that are no commands.

The review also found that a command which was undone for a quota left its `ended_copies` behind. Every refusal of a `StrictCommand` now restores those, with the state.

## Cost

One node applies each command twice. That was not timed.

## Test

*membership* `no_sequence_of_commands_panics_or_leaves_half_of_a_refused_one` mixes groups, clones, copies and the trash with stand-ins and accepted losses. It found no panic.
The trial itself has no test, since that would need a command that panics.

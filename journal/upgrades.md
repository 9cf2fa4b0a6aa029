**Superseded in part by [format 4](format-4.md).** The state now grows in another way, and a rise waits for other hosts.

# Upgrades: one number in the state, raised by heartbeats

*4 January 2027.*

## The problem

Every process applies every event (R1), and events are encoded by position. A program that meets a new
kind of event can neither decode it nor skip it, so one snapshot taken halfway through an upgrade would
stop every node that was still old.

## Where the gate goes

The obvious place is `apply`, where every other refusal is. It is the wrong one: by then the event is in
the log, and the old program has failed before it could refuse. So the seats keep such an event out of the
log, and the admin API checks first in order to give a reason. Both may use a view that is behind, since
the format only rises.

`Event::format` has no catch-all arm. Whoever adds an event cannot compile without choosing its format.

## How the cluster learns what everybody understands

1. **In each arrival, checked by `apply`.** Deterministic, and an old node could be refused at its return.
2. **In heartbeats, with the steward proposing the rise.** A node could go back to an old program between
   its last heartbeat and the rise.

We chose 2. The race that 1 closes ends exactly as does going back one second after the rise, which nothing
can prevent: the old program finds a format that it does not know, and stops. So 1 would add a field to two
events and to the state, and remove no outcome.

A node that is away counts as not upgraded, whatever it last said, since rolling back is one reason to be
away. So does one that is out but still holds slots: it may have the last copy. A gateway that is not
running does not count, because hypervisors come and go for good without telling anybody.

## Rising by itself, or on command

A command to finish the upgrade is one more thing to forget, and forgetting it shows only months later, as
a feature that is refused. So the format rises by itself, and those who want a way back say so, with
`hold_format` on any one node. While the processes differ, `status` names those that are awaited.

A held process that finds the format risen anyway, such as a gateway that was cut off, warns and goes on.
It does understand the events, and stopping would cost its guests their disks.

## What the tests show, and what they cannot

Nine nodes and a gateway roll from format 1 to 2 under a checked load, with no error and nothing moved.
Snapshots are refused while the gateway is old and while one node is away, and work afterwards. A node that
ignores the API's check cannot get a snapshot ordered at format 1, and can at format 2.

But there has been no earlier release, so the "old" processes are this program with `hold_format`. That
tests the gate and not the encodings. Messages, the log and the store each have a version, each is still
at 1, and there is no code yet that reads two of them. The first change of an encoding has to bring that,
and a test against the released program. An old program that was absent at the rise, and is sent a newer
event together with it, will report a message that it cannot decode rather than ask to be upgraded.

## Later: the first real change of an encoding

Format 3 put new things in the state, which travels in snapshots and lies in every node's log. A new version of
the log's file would not have done, since old and new nodes send each other snapshots all through an upgrade. Instead
the state is encoded as before, and a tail follows it once the format is 3. Before that no event can have put
anything there, so nothing is lost by leaving it out.

We first put the tail right after the state. But a snapshot has more fields behind that, so an old program
would have misread them, and could have taken its own sound log for a rotten one. At the very end it never looks: it reads what it
knows, finds the format, and asks to be upgraded.

`cargo xtask upgrade-from 0ac3705` builds that commit, which knows formats 1 and 2, and rolls nine nodes and two
gateways to the present tree with `maintenance roll`. One gateway goes before the nodes and one after. Under 2,000
operations a second for 90 s, on a plain disk and a clone, there were 108,542 reads and 71,716 writes, no error and no
wrong answer. The longest stall was 94 ms, on a busy shared machine with development builds. The cluster stayed at
format 2 while the second gateway was old, and after a cold start a snapshot from before was intact. It is not part of
`cargo xtask ci`, since it builds everything twice. Going back to the old program in mid-upgrade has not been tried.

# Where the audit log lives

**The problem.** A script with an admin's credential removed a disk, and no node's log named that disk. Operators need one record of every command, and the same
from every node, also from one that joined later or was wiped.

## Options

All of these were reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| A line in the process log of the node that takes the command | It is spread over all nodes, and lost with one of them. |
| A ring in the replicated state | It needs the least code. But 250,000 records of 150 bytes are 37 MB in every snapshot of the state, and in the memory of every gateway. A ring that is small enough to ignore is flushed by one batch of disks. |
| Reading the event log | It is compacted after a few megabytes, and its entries have ids where an operator needs names. |
| A hidden disk | It is replicated for free, but cannot be written while its slots are stalled, which is when operators give the commands that matter most. It would also count in every figure about slots. |
| **Files on each node, derived by applying the log** | Chosen. |

## The design

Applying a command yields its record, with the names of that moment. The state holds only a counter, so records are numbered, and a node sees its gaps.
A reader fills them from other nodes. A node also does so when it becomes a voter, and hourly while it is one, so the log outlives any set of hosts that is replaced gradually.

The files are synced only before the event log is compacted. Until then a start applies those entries again, which yields the records again. So a command costs no extra sync.
Each line has a checksum, which makes damage a gap like any other. A record names its entry and era, so one that a forced quorum gave up is ignored.

An embedded database would have replaced about 60 lines. We did not try one: a node ends on any panic, and we did not want a damaged audit file to be able to stop a node.

## The words

We first meant to record the HTTP request, which needs no code for each command. But one request can be a thousand commands, `--label` names no disk, and joining with a token is no request.
So one function spells out each command. Only a request that a node refuses before it has become a command is recorded by its method and path.

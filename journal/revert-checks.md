# Revert checks in place of hastened heartbeats

## The problem

A link's first request, and the first read after a handover, [waited for a hastened heartbeat](heartbeats-on-demand.md). That carries the report of every drive to 21 listeners, each of which decodes it, records it and notes it.
After a wave's handover nearly all nodes need one at the same moment, and a guest waits for the last in a listener's queue.

## The design

The guard needs only the reply's evidence: how far the grantor has heard the process come, the id in its log, and its clock. A *revert check* asks for just that, and changes nothing at the grantor.
It goes to one more than a majority, and each node prefers other grantors. The rest are asked after three round trips, or 8 to 30 ms.

The rule is the same. If a majority has heard a heartbeat that the process has forgotten, each of them keeps an id that the process's trail does not cover. Any majority that answers includes one of them, and a check drops nothing from the trail.
A check does not tell the grantors a watermark, so `AwaitHeartbeat` still hastens a heartbeat.

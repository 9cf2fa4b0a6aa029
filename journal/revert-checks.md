# Revert checks in place of hastened heartbeats

## The problem

A link's first request, and the first read after a handover, [waited for a hastened heartbeat](heartbeats-on-demand.md). That carries the report of every drive to 21 listeners, each of which decodes it, records it and notes it.
After a wave's handover nearly all nodes need one at the same moment, and a guest waits for the last in a listener's queue.

## The design

The guard needs only the reply's evidence: how far the grantor has heard the process come, the id in its log, and its clock. A *revert check* asks for just that, and changes nothing at the grantor.
It goes to one more than a majority, and each node prefers other grantors. The rest are asked after three round trips, or 8 to 30 ms.

The rule is the same. If a majority has heard a heartbeat that the process has forgotten, each of them keeps an id that the process's trail does not cover. Any majority that answers includes one of them, and a check drops nothing from the trail.
A check does not tell the grantors a watermark, so `AwaitHeartbeat` still hastens a heartbeat.

The argument was [modelled later](#a-model-and-an-attack). Every cluster of format 4 uses checks, however small, so that the simulator's stories and seeds of reverts cover them.

## What it costs

- A hastened heartbeat also told the grantors a later watermark, by chance. Now only the regular ones and those of `AwaitHeartbeat` do. The longest gap between two is the same.
- [Five stories](changed-tests/revert-checks.md) had counted on that heartbeat.
- A guest waits 8 to 30 ms longer, once, if two of the twelve grantors that its node asks have just stopped.

## What it gains

A check is 24 messages in place of 42, and has no report to gather, encode, record or note. In the simulator, eight new links send fewer bytes than two heartbeats, even from a node of one drive.

**By itself it gained nothing that we could measure** among 120 nodes on six cores. The liveness threads took 20% of the cores before and 22% after, and `maintenance begin` was refused both times.
Half of their time was the regular heartbeats, and an exchange costs a cold thread some 65 µs whatever it carries. [The cause of that run's stall](wave-under-overload.md) lay elsewhere.

Among 1,000 nodes, before checks, the grantors' threads were fully busy for 25 s in a wave's return, and their hosts ran out of packets. So resyncs' checks are also spaced by 200 µs for each node of the cluster. That leaves a grantor about 3,000 a second, by computation.

## Options

| Option | Why not, or why |
| --- | --- |
| Send the heartbeat itself to a majority | It saves two fifths of the messages, and none of the report. Not built. |
| Serve a resync at once, and confirm each link before the report | It needs a second kind of reply, and a second proof. Not built. |
| Let resyncs wait for the regular heartbeat | That is up to 1.9 s for each levelling, of the 3 s in which a dead host is to be covered. Not built. |
| Use checks only among named grantors | No story would have changed, and nearly none would have tested a check. |
| **A question without a report, to one more than a majority** | Built. |

## A model and an attack

[A model](../tools/model/src/revert_checks.rs) of one node and three grantors visits 28,394 states, and catches five flaws. Its first form, in which every answer could be late by itself, had not ended after 18 GB. So only one message's answers are held up.
A second reader then compared the checks with the heartbeats of release 0.3.0.

| Attack | Finding |
| --- | --- |
| The answers to a check from before the revert arrive after it. | The node served. [That is fixed](bugs/forgotten-check-lets-a-reverted-node-serve.md). |
| The grantors have restarted, and have only their notes or the log. | A check's answer has both. A story had shown that. |
| The process has had a successor since the snapshot. | By reading, the answer has what was heard of the ended process, as a heartbeat's has. |
| Only the grantors' clocks show the revert. | By reading, a check's answers are timed like a heartbeat's, and one fewer than a majority stops the node. Both miss it if some grantors answer twice before the others answer once. |
| A link is opened after the snapshot, and the revert comes before the next regular heartbeat. | **This is weaker than before.** That link's hastened heartbeat showed such a revert by chance, and a check does not. The promise never covered it, since a write over an older link left no trace either. It remains, and the clocks show it once the node has lost a second. |

# Constants that depend on the cluster's size

The allowance of [hastened heartbeats](heartbeats-on-demand.md) stalled guests only above 800 nodes, and no test had that many. So we looked for every use of a count of nodes, drives or processes.

| What | Among 1,000 nodes of 12 drives | Can a guest wait for it? |
| --- | --- | --- |
| hastened heartbeats; the gap between a resync's dials | deleted | They did. |
| a regular heartbeat | each 1.9 s | No. |
| a voter's batching of its answers | 4 ms | Yes, on a new link. |
| the first timeout of an urgent fetch of the log | 50 ms, and for a gateway 10 µs for each process | Yes, if the node that it asks is dead too. |
| the timeout of a subscription | 2 s | No, since an urgent fetch does not wait for it. |
| the first repeat of a barrier's roll call | 260 ms | Only if its slot is stalled. |
| the gaps between epochs, and the moves in one batch | 0.25 to 10 s; 256 | The same. |
| the wait for levellings after a cold start; evening; logging watermarks | longer | No. |
| a thread for each of a gateway's workers | from 128 drives on | No. |

All of these now ask the state for a *paced* size. `paddock dev up --pace-as 1000` founds a cluster for which that is at least 1,000 nodes of 12 drives, and stories have `Sim::paced_as`.
It is a setting of the cluster, since an environment variable cannot reach a core, and every process must agree. No command changes it.

Two things follow real load and are left out: the delay of a push to a voter's subscribers, and a voter's priority.

**A wrong turn.** At first the priority followed the paced size too. A wave among 15 nodes then stalled for 185, 145 and 150 ms, always as levellings opened, although no replica held a guest's request.
Most of those nodes were voters, and their raised listeners took all eight shared cores for handshakes. Without the priority, the stalls were 48, 45 and 37 ms.

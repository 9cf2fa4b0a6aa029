# Guests stalled for seconds in a wave, and after two drives had died

## How it showed

An independent test saw three stalls on a mostly quiet machine: 12.2 s beside a host that limped during a wave's catch-up, 3.5 to 6.0 s after two drives had died 15 s apart, and once 11 s after a one-way cut had healed.

The runs below are of 3bfb29a2, without link-time optimisation, on 12 cores that builds and other tests shared. Unless noted, they are of
`paddock-bench maintenance --disks 24 --disk-size 48M --away 6s --drive-size 8G --nodes 5 --zones 5 --moments catch-up`. That is under a third of the first test's data.

## The limping host: a backlog, and no wait

The benchmark's *stall* runs from when a request was due, and a guest sends only 16 at a time. Its *answer* runs from when it was sent.

| Operations a second | Further failure | Longest stall | Longest answer | Disks over a second behind |
| --- | --- | --- | --- | --- |
| 12,000 | kill, six trials | 9 to 21 ms | | 0 |
| 20,000 | limp, six trials | 8 to 20 ms | | 0 |
| 20,000 | kill, as builds began | 4.0 s; 1.6 s | 145 ms; 62 ms | 3; 1 |
| 26,000 | none | 1.4 s | 30 ms | 1 |
| 26,000 | limp, the worst three of six | 16.0 s; 11.8 s; 8.0 s | 103 ms; 95 ms; 72 ms | 2; 2; 1 |
| 30,000 | none | 44.7 s | 236 ms | 13 |
| 30,000 | limp | 35 ms; 3.5 s | 17 ms; 68 ms | 0; 1 |
| 30,000, and no disk ever gives way | limp | 48 ms; 5.3 s | 22 ms; 50 ms | 0; 2 |

The host is paused for 900 ms at a time, and no answer took a third of that. So no request waited for it. The busiest disk gets a fifth of the load, and fell behind steadily for as long as its 16 requests were answered too slowly for that rate.
A wave with no further failure does the same. A catch-up adds work, and a limping host takes capacity away.

Two guesses were wrong.

- **A request waits for the limping host at some step of the handover.** In the simulator, where processors cost nothing, we tried each of four hosts at 15 moments. No request took 3 ms.
- **A disk that has fallen behind is classed as bulk, and so stays behind.** The last row is of a build without that class and without throttling. These few runs cannot say whether the class makes a backlog worse.

`no_request_waits_for_a_host_that_limps_during_a_wave_s_catch_up` keeps three of those scenes. Nothing was changed, so it has never failed.
[The stalls of 23 s and 58 s](../wave-stalls.md#the-release-build-on-a-contended-host) fit this cause, but their longest answers were not kept.

### What the backlog queues behind

These runs are of f308db97 without link-time optimisation, on 32 cores that ran nothing else, with 64 disks. We sampled each thread's processor time, and the gateways' counts of throttled requests.

| Operations a second | Further failure | Longest stall | Throttled requests |
| --- | --- | --- | --- |
| half of the measured peak, 12,000 to 23,000 | limp, six trials | 11 to 24 ms | 0 |
| the same, without the bulk class | limp, six trials | 14 to 26 ms | 0 |
| 35,882 | limp; kill | 57 s; 191 ms | 0; 6 |
| the same, without the bulk class | limp | 14 s | 0 |

The last two rows had half the data. Their rate is the first test's, and four fifths of this machine's best peak. Their cores also waited for their host 14% and 8% as long as they ran.

**The requests queued for the threads of the drives that were left.** Those were 80 to 100% busy, polling included, while no gateway's thread was over 70%. The cluster answered 26,000 to 36,000 requests a second, and the median request of all disks took 3 to 23 ms in place of 1.
In the longer stall, the backlog began before the limp, when only the zone was down. It grew for as long as the catch-up lasted, which was over 90 s. Three or four drives of five cannot carry four fifths of what five can.
The single kill does not fit that as well, and we do not know whether its cores were less contended.

We had guessed again at the bulk class, by way of a usual rate that is learned too low. Nothing was throttled, and the stall came without that class too. So we found no rule to mend, and changed nothing.
The first test's whole command, run once on a later commit, chose 13,694 operations a second. Its limps stalled guests for 9 and 10 ms, its kills for 74 and 86 ms, and its two dead drives for 4.9 s.

### A model with nodes of limited speed

Those runs left open whether a limp costs more than a death. So the simulator now has nodes that handle 2 MiB a second each, for guests and resyncs together. Eight guests' requests fall due at a fixed rate, and five nodes answer about 1,300 a second.
One node is down for 6 s. These are the longest stalls until 6 s after its return, when the further failure begins.

| Requests a second | Before the wave | While the node is down | No further failure | A limp | A death |
| --- | --- | --- | --- | --- | --- |
| 700 | 55 ms | 55 ms | 55 ms | 62 ms | 55 ms |
| 900 | 62 ms | 84 ms | 84 ms | 120 ms | 172 ms |
| 1,100 | 87 ms | 1.6 s | 3.0 s | 3.4 s | 3.5 s |
| 1,300 | 296 ms | 3.2 s | 5.1 s | 5.5 s | 5.6 s |

A limp costs what a death does. The backlog begins before any catch-up, once the load is more than four nodes can carry, and with no further failure it grows no faster during the catch-up.
`guests_that_five_nodes_carry_do_not_fall_behind_in_a_wave` is expected to fail, and `at_half_of_their_peak_five_nodes_carry_a_wave_beside_a_host_that_limps` passes.

### Again on quiet machines

These runs are of 61990452 without link-time optimisation, with 64 disks, on 32 cores that ran nothing else. The last row is of another such machine.

| Operations a second | Each disk | Runs | Longest stalls |
| --- | --- | --- | --- |
| 14,458, which the first test's command chose | 64 MiB | 1 | 12 and 14 ms beside a limp, 58 and 96 ms beside a death, and 5.8 s after two dead drives |
| 35,882 | 16 MiB | 1 | 40 ms when calm, and 86 ms beside a limp during the catch-up |
| 35,882 | 64 MiB | 3 | 0.8 to 1.8 s when calm, and 0.4 to 1.0 s in a plain wave |

In the last row the guests fell behind with no fault at all, so that rate is the cluster's limit. Its plain waves took a minute, and we stopped each run after 185 s, in the wave with a death. So its limp was not measured.

On a machine with a load average of 50, at 9,392 operations a second, a calm trial stalled for 6 s and a limp for 90 s. We did not keep those answers' times. In another run there, two dead drives gave a stall of 25 s, and a longest answer of 1.8 s.

## Two drives: one replica was left

The trial wipes two nodes of one slot, and starts neither until both are dead. Their common slots then have one copy, and must wait until a second is filled. With 1 GiB of disks that took 1.3 s, the nodes' start included. The first test had 4 GiB.

`two_drives_that_die_in_turn_stall_only_their_common_slots_and_only_until_one_is_filled` shows that no other slot waits, and that those fills are not paced. No promise is broken.

## The one-way cut: not seen again

Among 30 nodes in five zones, we dropped all packets to or from one node 30 times, for 1 to 14 s. It was the leader, another voter and a plain node in turn. Twelve guests each made up to 100 requests a second.
No request took over 44 ms, during a cut or after it, and `paddock wait` ended within 3 s of each healing. The first test's load is not known. Its machine was busy, so a backlog is likely, but that is not shown.

At 61990452 we made six more such cuts of 12 s among 30 nodes, under 2,000 checked operations a second, on a machine with a load average of about 50. No stall was over 45 ms, and `paddock wait` ended within 1.8 s of each healing.

# Maintenance was approved beside a slow port

## How it showed

One node's port ran at 10 Mbit/s for 70 s. Status listed nothing, and another zone was allowed to stop. A guest then wrote 2.0 MiB/s instead of 25.5, and waited up to 8.6 s.

## Cause

The quorum hides a replica that limps until it is needed. Probes knew only links that are broken, and excused slow ones.

## The designs

| Design | Why not, or why |
| --- | --- |
| Compare the times of single probes. | A token bucket lets one pass at full speed, and on a busy host the wait for the processor is longer than 10 KiB take at 10 Mbit/s. |
| Compare the times of guests' requests. | The night before a wave has hardly any. |
| Read the kernel's link speed and counts of retransmissions. | They miss a switch's shaper or uplink, and an idle link retransmits little. |
| Bursts, which whoever suspects a node repeats. | Among 1,000 hosts, the suspects' bursts alone would fill a slow port. |
| **Bursts in a ring** | Each node sends one and gets one in a round, at any size. |

A burst is 32 probes, or 320 KiB each way, every 2.5 s. That is 1 Mbit/s for what a node sends, and as much for what it echoes. A node watches the next four by id, and measures the *span* from the first echo to the last.

- **Slow:** four spans in a row are over 15 ms, and eight times a sound node's median, and eight round trips.
- **Lossy:** two of eight spans are as long as TCP's timeout, and eight times the sound node's worst.
- The sound node must be in another zone than the witness. So a node behind a slow port or uplink blames nobody.
- Two witnesses must agree, and only nodes are believed.

## What we measured, and got wrong

Six nodes in network namespaces shared four cores of an overloaded machine, for 110 s each.

| Port | Spans | Sound nodes' spans |
| --- | --- | --- |
| 100 Mbit/s | 9 to 42 ms, mostly 22 to 31 | 0.2 to 63 ms |
| 5% loss each way | four in ten over 200 ms | up to 37 ms |
| sound, beside a guest at its peak | up to 55 ms, never four in a row over 15 | |

- The first rule held the suspect against the sound node's *worst* span, as the rule for drives does. It missed 100 Mbit/s altogether. The median is now used for that half of the rule.
- It also wanted three timeouts, and took 65 s to name the lossy port.
- The first version passed every story, and measured nothing on real hosts. Its requests' ids began at 2^63, and a gateway with several workers drops an id's highest bits. `a_node_with_several_workers_measures_another_s_port` guards that.

## What remains

A port that falls from 25 to 1 Gbit/s is not named: its span of 2.6 ms is within a busy host's noise. Neither is a gateway's own port, which no wave makes worse, nor a path that is slow only between two hosts.
Where the sound nodes' median is over 3 ms, 100 Mbit/s is missed too. Before format 4 the reports have no room for the finding.

## Test

The stories in `slow_ports.rs`, with a mutant, and `a_slow_port_and_a_lossy_one_stand_out_from_a_busy_host_s_noise`.

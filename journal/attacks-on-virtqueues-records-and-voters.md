# Attacks on virtqueues, NVMe/TCP, TLS records and the voting pool

[The earlier attacks](attacks-on-shorter-paths.md) had left these out, and the tests under real platforms had not run for a long while. The tester had written none of the code.
Everything ran on four cores of a machine whose load average was between 90 and 220, so no time here says anything about the product.

## What broke

| What | Now |
| --- | --- |
| A migrating guest's [answer without I/O set no flag](bugs/answer-without-io-set-no-flag.md). Reading found this, and no random run could have. | Fixed. |
| [A hypervisor that counts from offset 256](bugs/configuration-at-offset-256.md) saw an empty disk. | Fixed. |
| A gateway on a starved host restarts itself. | [Open](../docs/known-issues/hangs/starved-gateway-restarts-itself.md) |

## vhost-user-blk and NVMe/TCP

The clients are in e0c277bb. They were removed again, since they are random and found nothing.

The guest cuts each request at random bytes, into as many as 120 descriptors: direct, indirect or both, some empty, and some across the memory's regions. Requests have up to 5 MiB, begin at any sector, and overlap on purpose.
It fills every buffer with a pattern after its answer, and checks the pattern before it uses the buffer again. Its hypervisor pauses it, resets it with requests in flight, and migrates it between two gateways.
Memory must not change after a stop, each written page must be in the log, and the migration's copy must equal the source. The NVMe host sends its capsules in odd pieces, stops reading at times, and repeats its commands after a hang-up.

Every sector that is read is checked against the writes that it may still hold. To check the checker, we made the guest drop a write, skip a logged page, and scribble on an answered buffer. It reported each within seconds.

| Faults | vhost-user-blk | NVMe/TCP |
| --- | --- | --- |
| 31 kills, stops and upgrades of a gateway, 6 of them a kill beside an upgrade; 20 nodes or pairs killed or paused; 9 limits; 4 snapshots of each disk | 99,000 requests, 59 migrations, 44 resets | 60,000 requests |
| 28 upgrades; 24 nodes or pairs killed or paused; 15 limits; 9 snapshots of each disk | 60,000 requests, 38 migrations, 48 resets, no hang-up | 162,000 requests, no hang-up |
| 51 kills, stops and upgrades, 11 of them a kill beside an upgrade; 23 pauses of a gateway or a node | 40,000 requests, 27 migrations, 31 resets | 66,000 requests |
| The upgrade from 0.3.0 with the rise to format 4, then 6 upgrades and 6 kills, and a growth | 15,000 requests, 25 resets | 25,000 requests |

No answer was wrong, no request failed, and no buffer was written late. About half of the guests' answers came out of order, and 1,187 requests moved with a migration. One more guest of the third run ended at a bug of its own, and is not counted.
Twice a node logged that its drive hangs. In the one case that we looked at, the node had just been stopped as a whole, and was up again three seconds later. No link was slow, so no piece was cut to fit one.

## The second after a crash

[We had written](gateway-succession.md#the-second-that-vhost-user-and-nvme-clients-wait) that libvirt and Linux take only whole seconds. Both have a way round that, and only one is safe.

| Setting | From the kill to the next attempt |
| --- | --- |
| libvirt 9.0 and QEMU 10.0, with `<reconnect timeout='1'/>` | 1,048, 1,042 and 1,076 ms, by `strace` |
| The same, with `-set chardev.chr-vu-virtio-disk0.reconnect-ms=100` in its place | 147, 136 and 131 ms. [The guide](../docs/guests.md#with-vhost-user-blk) now has this. |
| Both together | QEMU refuses to start. |
| Linux 6.12, with 0 written to the controller's `reconnect_delay` in sysfs | The kernel accepts it, and logs that it reconnects in 0 seconds. But it then never waits: with the port closed, an emulated host made over 1,300 attempts in six seconds, and logged them. Not adopted. |

## TLS records

The tests in `runtime/net/src/records.rs` have plain rustls as the peer. They cut the stream at every offset, also across the handshake's end and a key update, flip every bit of a record, and forge padding, alerts and bad lengths. They found no fault.
Each of the eight failed when the code was broken on purpose, in seven ways. In one trial, 2^25 + 10 records went each way, and our key was replaced at records 16,777,216 and 33,554,431.

`Records` is stricter than TLS in one point, which no Paddock peer meets: it refuses a session ticket, and a key update that is spread over two records.

## Pools

The default pool had 3 nodes and a second had 13, so draining one node moved the vote. `paddock verify` ran on a disk in each. No answer was wrong.

| Attack | Result |
| --- | --- |
| 17 hand-overs, most followed by a kill or a pause of the leader, a zone or the default pool | Each had ended within about a second, before its fault. |
| 25 hand-overs with such a fault, or a kill of the second pool or of all nodes, within 0.3 s of the command | No request failed, and none needed an operator. Twice, status showed voters of both pools during the fault. |
| A blackout, with four of eight voters back | `force-quorum` rightly refused. |
| A blackout, with five of eight back | No force was needed. The default pool served its disks, while some of the other's waited for their nodes. |
| All three voters killed and wiped, with their notes left | They had a quorum again without an operator. The other pool's guest only waited. |
| The same after a loss of power | It took `force-quorum`, which ended that guest's attachment, as the runbook says. The other pool's two idle disks were unchanged. `accept-loss` named only the wiped pool's disks, and a clone of one of them. |

With `--yes`, `force-quorum` does not print that it is not safe. Status then names every disk for checking.

## The platforms

| Test | Result |
| --- | --- |
| Five of a mapped device, among them ext4 under faults; the packaged node; Cinder with Tempest | Passed. The wait for systemd's watchdog has 900 s, which is enough. |
| A gateway's restart is a short pause | Failed beside two other guests: the shortest pause was 3.6 s, and the limit is 3 s. In a second run it was 2.3 s. The test is unchanged. |
| Proxmox | Failed, since [the plugin had outgrown it](changed-tests/proxmox-after-a-reboot.md). The new test passes. |
| The CSI node plugin | Failed: the gateway was ended with SIGABRT during a `disk map`. It passed in a second run, beside fewer guests. The test is unchanged. |
| Kubernetes | **Did not pass.** Every step held but the last, in which a clone with foreign data must be refused. The plugin's call still ran when the test's ten minutes were over. It reads all 640 MiB of that clone, so we suspect the load. At adf39ea2 the unchanged test passed in 527 s, on a less busy machine. |

In the Kubernetes run, one gateway logged that a thread had hung, and restarted. The other restarted too. The kubelets' housekeeping, which should take under a second, took up to eight.
So we take these for false alarms, and the SIGABRT above for a third. No stack was taken, so a real hang is not excluded. The watchdog counts its own looks, which excuses a process that is stopped as a whole, but not a thread that waits for a processor.

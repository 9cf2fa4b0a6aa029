# Leads about clients, drivers and the store

*9 January 2027.* The independent tests of 81fcd6f6 ended with leads that they had no time for. This is what became of each. "Run" means real processes.

| Lead | Verdict |
| --- | --- |
| A second worker also takes a disk over after a restoration under another name, or beside `disk recover` or a late attachment. | [One rule fixed all](bugs/two-workers-serve-a-renamed-disk.md), and the simulator checks it at every step. |
| Copies pass for readers elsewhere too, and a diff keeps the displaced keys. | [The first is fixed, and the second harmless](bugs/old-guest-resumes-after-a-copy-has-written.md). |
| vhost-user-blk and NVMe tear blocks too. | [Fixed](bugs/long-request-tears-a-block.md). |
| A zeroing with `NO_HOLE` counts against the limit on bytes. | True, since it writes them. [The guide](../docs/limits.md) says so. |
| A long request on a limited disk misses a stop's three seconds. | Run, and [fixed](bugs/stop-leaves-a-long-request-unanswered.md). |
| A removed token's stalled write lands. | [Fixed](bugs/removed-token-s-stalled-write-lands.md). |
| One stalled request of 16 MiB holds up its connection. | Run: a read of another slot waited behind 16 MiB, and not behind 8 MiB. It is a known issue. A budget above the longest request would let one connection take all its disk's memory. |
| A token's socket has too long a path. | [Fixed](bugs/token-s-socket-is-out-of-reach.md). |
| Cinder's repeated detachment does not fence. | [Fixed](bugs/repeated-detachment-does-not-fence.md). |
| Two attachments that end at once leave their token. | [Fixed](bugs/cinder-leaves-a-shared-token.md). |
| Proxmox's calls fail for a volume that is gone. | [Fixed](bugs/proxmox-calls-in-another-order.md). |
| A host that has died needs `readmit`, and its token keeps a container's volume from a roll-back. | By reading, both are promised refusals, since that host may still run its guest. [The guide](../docs/proxmox.md) has the commands. |
| Staging formats a read-only volume, runs no `fsck`, and fails after a killed `mkfs`. | [Fixed](bugs/csi-writes-what-it-should-not.md). |
| Nova has another name for its host, and NVMe needs `tcp_diag`. | The guides say so. Neither loses anything. |
| `disk unmap` overlooks a loop device. | [Fixed](bugs/map-and-unmap-mistake-their-device.md). |
| Any failed export overwrites its object, and `night-10` sorts before `night-9`. | [Fixed](bugs/repeated-night-destroys-backups.md). |
| `drive add --erase` takes a serving drive's second path. | [Fixed](bugs/one-device-under-two-paths.md). |
| A readmitted program's stale flag has two other uses. | [Gone](bugs/readmission-lets-a-replaced-guest-in.md) with that kind of readmission. |
| A drive stays failed after its third passing error. | [Fixed](bugs/needed-drive-stays-failed.md). |
| Drives with sectors of 4 KiB had never lost power. | Run: 24 rounds and 149,303 writes, and 503,808 blocks read back right. |
| Random read errors had never been drawn. | Run twice, with four such rounds among 16 and over 235,000 writes. No block was wrong. One run ended early, when a node exited because its event log's file system failed, and the script did not start it again. |

The reports' other leads name only what their checks did not cover. [Later checks](checks-of-format-3.md) say what they cover.

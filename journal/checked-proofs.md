# Which open losses have a proof that holds

*9 January 2027, at 4ea856d1.* A loss or a wrong answer may stay open only after a real attempt has failed, or with a proof: two runs that no surviving process or drive can tell apart.
Three independent reviews have checked the variants of [those known issues](../docs/known-issues.md#lost-data-and-wrong-answers). The last one read the proofs and attempts that are newer than 61990452 against the code, and kept the earlier verdicts on the others.
The verdicts are model-labelled. Nothing was run, so what each attempt broke is its author's account.

A pair of runs shows only that Paddock cannot both be right and go on in each. It does not show that refusing both is too dear.

## Verdicts

| Bug | Covered | Neither a proof nor a failed attempt |
| --- | --- | --- |
| [Both drives lose a write](bugs/both-drives-lose-a-write.md#both-drives-are-wiped) | The loss, since no copy is left. The silence after `accept-loss`, by the attempts ae4978eb and ca8a06bb. That a given-up drive erases the last copy, by 13abb847, which lacked a record of those drives and a way to end the wait. | |
| [Both go back unnoticed](bugs/both-drives-lose-a-write.md) | A gateway that is dead or cut off, as in a blackout. One that a take-over or a token's removal has fenced, since it could lie. Three drives just after a plain close, by c952937e. | A gateway that is [stopped while it waits](bugs/last-writes-leave-no-trace.md#what-remains). It still has the disk, a quorum and the stamps, and logs only 64. |
| [A revert with the memory](bugs/reverted-host-serves-older-data.md) | All: a pause that stops the same clocks looks the same. | |
| [Two old voters](bugs/two-old-voters-undo-events.md) | All: whatever remembers the entry is silent for a lease, or is a gateway, which could lie. | |
| [A forced quorum without the current log](bugs/vanished-disk-leaves-no-sign.md) | The entries, also for `upgrade --without`. The writes that followed can be exported. | |
| [A name reaches another disk](bugs/guest-reconnects-to-another-disk.md) | A named client whose first host is dead, cut off or without its note. The rest only by 7c691dbd and 40580daf, which refuse new clients too. Asking a first host that answers was not tried. | |
| [A second cluster](bugs/unreached-voters-elect-a-replaced-host.md) | Sides that are apart. Six voters also have the attempts 19f038cb and 20f2c497. Sides that [share one node](bugs/two-histories-ignore-each-other.md#what-remains): a rehearsal is the very same run, and c084c98f and 94950dd4 stopped its original. | |
| [An unknown proxy](bugs/unseen-proxy-passes-for-its-guests.md) | All. It also has the attempt e3bc8b58. | |
| [A replaced VM in a new process](bugs/replaced-guest-migrates-back-in.md) | The five pairs, and rings that are at zero or where they had stopped. An old source also has the attempt 1d42ef79. Only by attempts: a load after the gateway's restart (4df28d6d), a host without its note (b3694b93), and losses before format 3 (12c4b3e1). | At a host without its note, a process that is younger than the gateway's. It cannot be an earlier gateway's client, so the attempt says nothing of it. |
| [Wrong memory](bugs/vhost-migration-loses-reads.md) | The memory, and disks over TCP or through the kernel. | A second gateway on the same host that has another user, PID namespace or `/dev/shm`. |
| [Cinder's records are reset](bugs/cinder-attaches-a-forgotten-instance-s-volume.md) | Nothing. | Both variants. The first instance's token is still on record, and refusing beside it was not tried. |
| [A second guest under Proxmox](bugs/proxmox-starts-a-second-guest.md) | Nothing. | The hot-plug: 7c4735d6 cured it, and failed only a script that migrates without the variable which Proxmox sets. Also, by reading, a start beside a mapped volume whose token is not connected. |
| [A delayed write](bugs/unanswered-write-lands-after-a-snapshot.md) | A proxy, or a client that keeps its socket. It also has the attempt cf3d4ccb. | |
| [A rotten orphan](bugs/corrupt-orphan-fails-a-read.md) | The other drive may have acknowledged the write. If the voters have heard it since the fence, [the pair](bugs/corrupt-orphan-fails-a-read.md#a-drive-that-was-heard-after-the-fence) holds only by way of a hidden revert. A story plays each run. | |
| [An orphan after `accept-loss`](bugs/both-drives-lose-a-write.md#both-drives-are-wiped) | The reader's host has restarted, or a snapshot changes. A reader that still runs, by ca8a06bb. | |
| [A clone without a bound](bugs/given-up-removal-changes-a-snapshot.md#what-remains) | A write of a generation that began before the clone's first layer on record, once every replica has merged the layers and no log has the old entries. | The same write while a replica or a log still [tells the runs apart](#the-clone-without-a-bound). |
| [A request that takes effect twice](bugs/forgotten-request-takes-effect-twice.md) | All, while the state is bounded. It also has the attempt 3b85d870. | |
| [A node joins a forced copy](bugs/forced-copy-stops-the-original.md#what-remains) | A node without a quorum: a true restore looks the same, and must stop the old side's gateways. A copy that runs 0.2.0, if its heartbeat's position and epoch fit the original's log. | Such a copy whose position and epoch the original never had. |
| [Cures that wait for format 3](bugs/cures-wait-for-format-3.md) | Runs in which 0.2.0 takes the last step. A restored VM, by 12c4b3e1. | The other runs in which every process has today's program, and the format is held. Every expected failure is such a run. |
| [Three copies on one host](bugs/three-copies-on-one-host.md) | Virtual machines. System containers that be887662 misses, by that attempt. | |
| [A damaged image](bugs/copies-succeed-with-the-wrong-bytes.md) | All: any bytes are some disk's whole image. Rarer file systems could still be checked like the common ones. | |
| [A flipped bit](bugs/flipped-bit-reaches-the-guest.md) | All. | |

## What the attempts show

Most of them cured their case, and were taken out for what they cost a sound cluster. So they show a trade-off, and not that no cure exists.

Several change one condition so that it refuses everybody in doubt. A narrower cure was in sight for these, and was not built:

- **4df28d6d.** The host could note whether a hypervisor has started a device.
- **12c4b3e1.** The host that saw the loss could refuse that disk's restores.
- **13abb847.** The state could say which drives were given up.

## The clone without a bound

The pair holds for the records of the layers: a coalesce keeps only the newer layer's `writable_since`, and the snapshot's `sealed` goes with the snapshot. The same goes for the clone's own first layer, which [bounds later generations](bugs/clone-shows-writes-from-after-it-was-made.md).
It covers less than the known issue does:

- **A replica that has yet to merge the layers** has the write under another layer's id in the first run. The pair needs all of them to have merged.
- **An event log that still has the snapshot's entry** tells the runs apart. The pair needs every log to have dropped it.

## Three other arguments

- **[Vouching](vouching.md)** is safe as argued, and the gateway's conditions match the argument. The drive's side was not read. The pair holds if the gateway has lost its memory, and the entry says what it leaves out.
- **[The read beside two full holders](bugs/lost-seat-is-never-levelled-again.md#why-that-read-must-wait)** must wait if one drive alone has the block. That says nothing of a block on which all agree, or of the seed that was not traced.
- **[An unreadable end of a log](bugs/unreadable-end-of-the-log-stops-a-store.md)** rules out a start as if the log were whole. It does not show that the refusal is needed, since a start that reports lost commits is right in both runs.

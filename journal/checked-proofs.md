# Which open losses have a proof that holds

*9 January 2027, at b3e80173.* A loss or a wrong answer may stay open only after a real attempt has failed, or with a proof: two runs that no surviving process or drive can tell apart.
An independent review checked each variant of [those known issues](../docs/known-issues.md#lost-data-and-wrong-answers). Its verdicts are model-labelled, and come from reading the arguments and some of the tests and code. Nothing was run.

A pair of runs shows only that Paddock cannot both be right and go on in each. It does not show that refusing both is too dear.

## Verdicts

| Bug | Covered | Neither a proof nor an attempt |
| --- | --- | --- |
| [Both drives lose a write](bugs/both-drives-lose-a-write.md#both-drives-are-wiped) | The loss, since no copy is left. | Older data or zeroes with no error after `accept-loss`. A given-up drive that returns with the write. |
| [Both go back unnoticed](bugs/both-drives-lose-a-write.md) | A gateway that is dead or cut off. Three drives after a plain close, by the attempt c952937e. | Over 48 writes at a parting. A take-over from a gateway that runs and is connected. |
| [A revert with the memory](bugs/reverted-host-serves-older-data.md) | All: a pause that stops the same clocks looks the same. | |
| [Two old voters](bugs/two-old-voters-undo-events.md) | All that remember the entry are silent for a lease. | A node that the old logs call out, and that answers after 0.5 s. A running gateway that remembers. |
| [A forced quorum without the current log](bugs/vanished-disk-leaves-no-sign.md) | The entries, also for `upgrade --without`. Lost layers can be exported. | Writes after a lost growth, which the drives still have. |
| [A name reaches another disk](bugs/guest-reconnects-to-another-disk.md) | A named client whose first host is dead, cut off or without its note. | A first host that answers. A local process whose note is lost, since its start time would tell. |
| [A second cluster](bugs/unreached-voters-elect-a-replaced-host.md) | Sides that are apart. Six voters also have the attempt 19f038cb. | Two forced sides that have met. |
| [An unknown proxy](bugs/unseen-proxy-passes-for-its-guests.md) | All. A listener with an abstract name is outside the proof, but within the attempt e3bc8b58. | |
| [A replaced VM in a new process](bugs/replaced-guest-migrates-back-in.md) | The five pairs. | Proxmox's `-loadstate`, which the arguments show. Any load on vhost-user-blk, which the rings show. |
| [Wrong memory](bugs/vhost-migration-loses-reads.md) | The memory. | Its other disks. NBD after the restart of a gateway that had denied the guest. |
| [A delayed write](bugs/unanswered-write-lands-after-a-snapshot.md) | All, with the attempt cf3d4ccb. | |
| [A rotten orphan](bugs/corrupt-orphan-fails-a-read.md) | The other drive may have acknowledged the write. | The voters have heard that drive since the gateway was fenced. |
| [An orphan after `accept-loss`](bugs/both-drives-lose-a-write.md#both-drives-are-wiped) | The reader's host has restarted. | A reader's gateway that still runs. A snapshot that changes. |
| [Writes after an undone growth](bugs/lost-growth-s-writes-come-back.md) | | A growth that two old voters undo. |
| [Three copies on one host](bugs/three-copies-on-one-host.md) | Virtual machines. | System containers, which share a kernel and can see that their boot id is a mount. |
| [A damaged image](bugs/copies-succeed-with-the-wrong-bytes.md) | All: any bytes are some disk's whole image. | |
| [A flipped bit](bugs/flipped-bit-reaches-the-guest.md) | All. | |

## Three other arguments

- **[Vouching](vouching.md)** is safe as argued, and the gateway's conditions match the argument. The drive's side was not read. The pair holds if the gateway has lost its memory, and the entry says what it leaves out.
- **[The read beside two full holders](bugs/lost-seat-is-never-levelled-again.md#why-that-read-must-wait)** must wait if one drive alone has the block. That says nothing of a block on which all agree, or of the seed that was not traced.
- **[An unreadable end of a log](bugs/unreadable-end-of-the-log-stops-a-store.md)** rules out a start as if the log were whole. It does not show that the refusal is needed, since a start that reports lost commits is right in both runs.

# Which open losses have a proof that holds

*9 January 2027, at bad64f6f, and brought up to date at 6394ed8f by a second review.* A loss or a wrong answer may stay open only after a real attempt has failed, or with a proof: two runs that no surviving process or drive can tell apart.
An independent review checked each variant of [those known issues](../docs/known-issues.md#lost-data-and-wrong-answers). Its verdicts are model-labelled, and come from reading the arguments and some of the tests and code. Nothing was run.

A pair of runs shows only that Paddock cannot both be right and go on in each. It does not show that refusing both is too dear.

## Verdicts

| Bug | Covered | Neither a proof nor an attempt |
| --- | --- | --- |
| [Both drives lose a write](bugs/both-drives-lose-a-write.md#both-drives-are-wiped) | The loss, since no copy is left. The silence after `accept-loss`, by the attempts ae4978eb and ca8a06bb. That command promises not to use a given-up drive that returns. | |
| [Both go back unnoticed](bugs/both-drives-lose-a-write.md) | A gateway that is dead, cut off or taken over. Three drives after a plain close, by c952937e, and over 48 writes, by 8e4a3e68. | [Since cured](bugs/last-writes-leave-no-trace.md), as are over 48 writes: a token's removal just after a close, and a disk whose room for floors is used up. |
| [A revert with the memory](bugs/reverted-host-serves-older-data.md) | All: a pause that stops the same clocks looks the same. | |
| [Two old voters](bugs/two-old-voters-undo-events.md) | All: whatever remembers the entry is silent for a lease, or is a gateway, which could lie. | |
| [A forced quorum without the current log](bugs/vanished-disk-leaves-no-sign.md) | The entries, also for `upgrade --without`. The writes that followed can be exported. | |
| [A name reaches another disk](bugs/guest-reconnects-to-another-disk.md) | A named client whose first host is dead, cut off or without its note. The rest, by the attempts 7c691dbd and 40580daf. The review has not seen the second, or the cure for hypervisors. | |
| [A second cluster](bugs/unreached-voters-elect-a-replaced-host.md) | Sides that are apart. Six voters also have the attempt 19f038cb. Sides that share only one node have [two attempts and an argument](bugs/two-histories-ignore-each-other.md#what-remains), which the review has not seen. | |
| [An unknown proxy](bugs/unseen-proxy-passes-for-its-guests.md) | All. A listener with an abstract name has since been cured. | |
| [A replaced VM in a new process](bugs/replaced-guest-migrates-back-in.md) | The five pairs. [A later fix](bugs/replaced-guest-migrates-back-in.md#the-fourth-fix), which the review has not read, cured or attempted the other variants. | A load on vhost-user-blk just after the gateway has restarted. |
| [Wrong memory](bugs/vhost-migration-loses-reads.md) | The memory, and disks over TCP or through the kernel. A second gateway on the same host has since been cured. | |
| [A delayed write](bugs/unanswered-write-lands-after-a-snapshot.md) | A proxy, or a client that keeps its socket, with the attempt cf3d4ccb. 66548e4a and 7cac4c2a cured three ways past the probe. | |
| [A rotten orphan](bugs/corrupt-orphan-fails-a-read.md) | The other drive may have acknowledged the write. | The voters have heard that drive since the gateway was fenced. That now has [a pair](bugs/corrupt-orphan-fails-a-read.md#a-drive-that-was-heard-after-the-fence), which this review has not seen. |
| [An orphan after `accept-loss`](bugs/both-drives-lose-a-write.md#both-drives-are-wiped) | The reader's host has restarted, or a snapshot changes. A reader that still runs, by ca8a06bb. | |
| [A clone without a bound](bugs/given-up-removal-changes-a-snapshot.md#what-remains) | A write from before the clone was made, once every replica has merged the layers and no log has the old entries. | The other writes, as [explained below](#the-clone-without-a-bound). Those of a later generation are [since cured](bugs/clone-shows-writes-from-after-it-was-made.md). |
| [A request that takes effect twice](bugs/forgotten-request-takes-effect-twice.md) | All, while the state is bounded. It also has the attempt 3b85d870. | |
| [A node joins a forced copy](bugs/forced-copy-stops-the-original.md#what-remains) | A node without a quorum: a true restore looks the same. A copied node that runs 0.2.0 has an argument that the review has not seen. | |
| [Cures that wait for format 3](bugs/cures-wait-for-format-3.md) | Runs in which 0.2.0 takes part, by an argument that the review has not seen. | Runs in which every process has today's program, and the format is held. The argument rules out only cures through the log. |
| [Three copies on one host](bugs/three-copies-on-one-host.md) | Virtual machines. System containers that be887662 misses, by that attempt. | |
| [A damaged image](bugs/copies-succeed-with-the-wrong-bytes.md) | All: any bytes are some disk's whole image. | |
| [A flipped bit](bugs/flipped-bit-reaches-the-guest.md) | All. | |

Most of those attempts cured their case, and were taken out for what they cost a sound cluster. So they show a trade-off, and not that no cure exists.

A first pass, at b3e80173, found gaps in twelve of seventeen entries. It led to several of those attempts, and to cures for two forced sides, a node that is out, `-loadstate`, a restarted gateway's denial and system containers. The review did not read their code.

## The clone without a bound

The second review read this pair against the code that coalesces layers and derives bounds. It holds for the records of the layers: a coalesce keeps only the newer layer's `writable_since`, and the snapshot's `sealed` goes with the snapshot.
It covers less than the known issue does:

- **A write from after the clone was made** cannot belong to its base in any run. The clone's own record shows that by the stamp, but bounds are derived only from the origin's records. The expected failure writes before it clones, so it does not show this case.
- **A replica that has yet to merge the layers** has the write under another layer's id in the first run. The pair needs all of them to have merged.
- **An event log that still has the snapshot's entry** tells the runs apart. The pair needs every log to have dropped it, which it does not say.

## Three other arguments

- **[Vouching](vouching.md)** is safe as argued, and the gateway's conditions match the argument. The drive's side was not read. The pair holds if the gateway has lost its memory, and the entry says what it leaves out.
- **[The read beside two full holders](bugs/lost-seat-is-never-levelled-again.md#why-that-read-must-wait)** must wait if one drive alone has the block. That says nothing of a block on which all agree, or of the seed that was not traced.
- **[An unreadable end of a log](bugs/unreadable-end-of-the-log-stops-a-store.md)** rules out a start as if the log were whole. It does not show that the refusal is needed, since a start that reports lost commits is right in both runs.

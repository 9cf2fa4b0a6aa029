# Promises that have changed

[The list](../tools/audit/promise-list.md) had 64 entries at `cdf07e0`, and said that none would ever be weakened. Changes for new features then edited several in place. An independent review compared the two lists. The verdicts are model-labelled.
The original requirements, V1 to V11, are word for word as they were.

| Id | It said | Why it changed | Verdict |
| --- | --- | --- | --- |
| V21, V29 | The same, in older words. | Seats and fills got their names. | As strong. |
| V30 | A node may stop for a failed drive or sync. | Drives fail alone. | Stronger. |
| V31 | Removing a disk or snapshot frees its space. | Removed disks go to the trash, and clones keep what they need. | Weaker by design. A script that needs the space must add `--purge`. |
| V40 | A snapshot with clones, and a disk with snapshots, cannot be removed. | Drivers must delete a volume that has clones. | The refusal is gone. The clone must now survive the removal, which is harder. |
| V42 | `apply` refuses a bad diff before it changes anything. | A pipe cannot be checked first. | Stronger for a killed command. Weaker in that a refused diff may leave its disk larger. |
| V55 | Of two histories, the shorter stops. | [A stranger's longer log erased a cluster](bugs/stranger-s-event-log-erases-the-cluster.md). | The list was out of date. The one without a quorum stops. |

V65 to V76 are new.

The exceptions were those of `cdf07e0`, and are now today's. Those of V20 and V39 are gone, since their bugs are cured. V17, V23 and V38 have gained one, which other documents already stated.
The list no longer says how to check each entry. `git show 19ad37d0:tools/audit/promise-list.md` does.

## Since `f77e60a8`

V51 has lost its exception, and is stronger. `maintenance begin` could approve a wave while a gateway was cut off from another zone, and [probes have cured that](bugs/maintenance-approves-beside-a-cut.md#the-second-case).

V77 to V80 are new, for the upgrade and for who goes first at a drive. No other entry has changed.

## All changes since `d397aac3`

A second independent review compared the 64 entries of `d397aac3` with today's documents and changelog. The list had fallen behind those in ten entries, and now follows them. The verdicts are model-labelled.
The words of V1 to V11 are unchanged. These 20 entries have changed, and the other 44 at most in the wording or the extent of an exception.

| Id | Change | Why | Verdict |
| --- | --- | --- | --- |
| V5 | A new exception: after a gateway's crash, reads can copy their blocks. | It was a known issue before, and [remains one](bugs/reads-copy-beside-a-silent-replica.md). | As strong. |
| V6, V23 | A new exception: a bad drive beside a loss of power can need the operator, and guests can then get `EIO`. | The wait existed before. The error is [a cost of seats](seats.md), which replaced rules that lost data. | **Weaker.** |
| V17 | New exceptions: connections that overwrite each other are hung up on, and a store's file never shrinks. | The first was a known issue. The second is a cost of [the page store](page-store.md). | **Weaker** by the second. |
| V20, V39, V51 | Their exceptions are gone. | Their bugs are cured. | Stronger. |
| V21, V29 | Other words. | Seats and fills. | As strong. |
| V22 | A new exception: a node with broken links can count as absent, although gateways reach it. | Snapshots would otherwise wait for it. One more failure then stalls guests that `d397aac3` would have served. | **Weaker.** |
| V30 | A node no longer stops for a failed drive. The list now also names its replacement, and a revert of its machine. | Drives fail alone, and the clock guard is new. | Stronger. |
| V31 | Only purging frees a disk's space. | The trash. | **Weaker** by design. |
| V34 | A store has three limits, and not four. | The page store has no extents. | As strong. |
| V35 | One client at a time, and not one gateway. | Keys. | Stronger. `qemu-img info` beside a VM is now refused. |
| V40 | A clone outlives its origin, whose removal was refused. | Drivers must delete such volumes. | Another promise, and a harder one. |
| V42 | A restore that fails or is killed is undone. A bad diff was refused before any change. | A pipe cannot be checked first. | Stronger, but a refused diff may leave its disk larger. |
| V38 | A new exception, for two known issues. | The list had not named them. | As strong. |
| V49 | A new exception: without a quorum, `status` needs a node's credential. | Such a node cannot know who was revoked. | **Weaker.** |
| V55 | The history without a quorum stops, and not the shorter. A new exception: `accept-loss` after `force-quorum` cuts guests off. | A forced quorum may have given up an earlier acceptance without a trace. | **Weaker** by the second. |
| V58 | A new exception: NBD takes TLS 1.2. | That is between a guest's host and a gateway. The cluster's own traffic is as before. | **Weaker.** |

V81 to V86 are new. They name what other pages already promised, and [the evidence](../tools/audit/evidence.md) now has tests for all of V65 to V86.

## Since `f308db97`

The verdicts are from an independent review, and are model-labelled.

| Id | Change | Why | Verdict |
| --- | --- | --- | --- |
| V60 | Its exception grew. A disk that was never attached was open to all gateways if "an operator made" it, and now is if it "is not private". | [A project's disks from before format 3](bugs/project-s-disk-is-open-to-every-gateway.md) are open too, which the list had left out. The program's rule has not changed. | **Weaker** than at `f308db97`. Stronger than in 0.2.0, which excepted every such disk. |
| V60 | A node that is behind no longer misses a detachment, but one "can miss a take-over". | [A detachment now waits for every node](bugs/node-that-is-behind-serves-a-detached-disk.md), and a take-over does not. | Stronger. The known issue is wider than this clause: it also names an eviction, a token's removal and a distrust. |

### Twelve that this page had missed

A review at `5d420f22` compared the manual with that of release 0.2.0, `81fcd6f6`. No promise's own words had changed, but the limits of twelve had grown, besides V60's. The list now has them. The verdicts are model-labelled, and all are **weaker**.
V95 and V100 are the outside check's numbers for when a disk is free, and for the details of a migration. The list has them under V35 and V38.

| Id | What was weaker in 0.3.0 than in 0.2.0 | In 0.4.0 |
| --- | --- | --- |
| V6, V17 | A writer behind a proxy is hung up on after each snapshot. Beyond 32,768 floors, sound blocks give `EIO`. | Both remain. The first now goes for every program that is not listed. |
| V15 | Status does not name a block that fails for a floor or a bound. | Narrower. Status misses such a block only if no writer has met it, after some roll-backs, or beside the disk's first. |
| V22, V27 | The table of waits by design had grown. Two silent replicas hold up every epoch for a lease. Two stopped ones can hold up a disk's snapshots, migration and release. | Both remain. |
| V30, V84 | A node also restarts if its clock falls a second behind, as when its virtual machine is paused. | It remains. |
| V38, V100 | A migration can need `--from`. A rightful saved VM can need `readmit --force`. | The first remains. A saved VM now needs its token, or `disk admit`. |
| V42 | Undoing a killed restore can take the grace period. | It remains. |
| V44 | Guest memory in an ordinary file is refused. | It remains. |
| V95 | A program that is not listed, and ends without `NBD_CMD_DISC`, keeps its disk for the hold. A closed disk can stay in use for a lease, and not just for milliseconds. | Both remain. |

The same review found that the list excepted less than the known issues admitted: three cases of V3, and saved VMs for V36. The list now names those too.

## Since `5d420f22`

The first three verdicts are their authors'. An independent review compared the list with the manual and the changelog, agreed with those, and added the others. All are model-labelled.

| Id | Change | Why | Verdict |
| --- | --- | --- | --- |
| V37 | A host whose hold has run out is no longer barred. Its old guests still write nothing. | [One record](one-writer.md) names the clients that have lost a disk, so new guests there need no operator. | **Weaker** in words: a new guest on that host can open a free disk. |
| V47 | A repeat must carry `Paddock-Seen` beside its `Idempotency-Key`. | The key alone could not show that a command had been forgotten, so a late repeat ran twice. | **Weaker** for a client that sends only the key, which is now refused. Stronger otherwise. |
| V25 | Running guests need a majority of the grantors, and no longer of the voters. Epochs need both. | [Four hosts stopped every disk](grantors.md). | Stronger: from ten nodes on it takes five to ten hosts. **Weaker** where those are half of the grantors, and at most three of them vote. |
| V3 | A new exception: if most grantors are cut off with a quorum just before an epoch, that quorum serves the last epoch for as long as the cut lasts. | [Nothing tells that from voters that have died](grantors.md#what-it-costs). | **Weaker.** A lease used to bound that time. No second epoch begins, so no answer is wrong. |
| V8 | An encrypted drive is lost with both `node.pem` and `authority.pem`. | [Encryption](encryption-at-rest.md) is the default. | **Weaker** for a cluster that loses those files and keeps its drives. |
| V22 | A new exception: a stand-in can lie behind a cut that has only just begun. | [A silence of one second now moves a seat](unplanned-stand-ins.md#where-a-stand-in-is-worse-than-a-vacant-seat). | **Weaker.** Release 0.3.0 served that guest until the silent node's lease had ended. |
| V24 | The words are the same. After a loss of power, a slot with a stand-in waits for three hosts, where its vacant seat needed two. | [Every absence gets stand-ins](unplanned-stand-ins.md#where-a-stand-in-is-worse-than-a-vacant-seat). | **Weaker** during an absence. Stronger where the gateways keep running, since they [vouch](vouching.md#stalled-slots). |
| V26 | A gateway can be replaced with no hang-up, and one that hangs is replaced. A new exception: a keeper that hangs keeps a port on TCP. | [The keeper holds the listeners](gateway-succession.md). | Stronger, but **weaker** by that exception. |
| V28 | A new exception: a node can be reported gone while grantors that lack that entry still renew its lease. | The report counts only [once they have settled it](grantors.md#the-rules). | **Weaker** in words. A running node that is a second late also loses its seats for a time, though it is not reported gone. |
| V34 | Stand-ins fill a drive to 95%, and no longer to 90%. Other moves stop at 90%, as before. | A nearly full cluster had no stand-ins. | **Weaker:** guests keep under 2% of such a drive, where they kept 7%. |
| V36 | Its exception for `readmit --force` and for unrecognised proxies is gone. | `readmit --force` no longer lets a client back in, and only listed programs may use a plain name. | Stronger. [The known issues](../docs/known-issues.md#lost-data-and-wrong-answers) still name cases over TCP and behind proxies. |
| V37, V81 | A take-over, an eviction and the end of a token hold once most grantors have heard of them. | Those grant the leases. | **Weaker:** a majority of the voters used to be enough. The command says if it is not done. |
| V38 | Two machines cannot migrate a VM between them through one gateway over TCP. Over TCP, a key migrates back to a host only after an orderly close there. | [Both machines wrote](bugs/two-machines-wrote-with-one-token.md). | **Weaker** by two refusals, which replace wrong answers. |
| V54 | A new exception: `force-quorum` raises the format despite `hold_format`, and a node's hold lapses with its grace period. | The rules for a forced quorum need format 4. | **Weaker.** Either can close the way back. |
| V55 | A forced quorum serves nothing until most grantors follow it. The command refuses beside a running voter of 0.3.0. | It must not serve beside grantors that it has not reached. | **Weaker:** the operator may have up to twenty hosts to account for, where there were eight. |
| V56 | Away from its node's host, `inspect` needs a key. | Encryption. | **Weaker** by design. |
| V63 | Its exception grew: a revocation that reaches only the voters leaves the leases of the grantors' side running. | [They grant leases without the voters](grantors.md#what-it-costs). | **Weaker.** A lease used to bound how long a revoked node could mislead others. |
| V65 | It covers every absence, from a few seconds after its start until the grace period ends. | [Stand-ins for every absence](unplanned-stand-ins.md). | Stronger. |
| V81 | A token serves one process, from one address, at a time. | Two clients with one token both wrote. | Stronger for the data. A second process on the host is now refused. |
| V86 | After a forced quorum, an old clone's doubtful blocks need `--take-doubtful`. | They could have been the origin's later data. | Stronger for the data, and one more step. |

### The last review before 0.4.0

A further independent review compared the list with the manual, the changelog and the known issues of both releases. The verdicts are model-labelled. The words of V1 to V11 are still unchanged.
These limits have grown since `5d420f22` too:

| Id | Change | Why | Verdict |
| --- | --- | --- | --- |
| V6, V17 | Every program that is not listed is hung up on at its first write after a snapshot. Only a suspected proxy was. | [A gateway no longer guesses](one-writer.md) what is a proxy. | **Weaker** for a script that cannot reconnect, until its program is listed. |
| V22 | A stream of large requests all but stops for a second or two when its nearest zone stops, and the others are over 10 ms away. | [The window of a link](bugs/link-window-slowed-guests-on-empty-links.md#what-remains) takes the distance for a queue. | **Weaker.** |
| V22, V25 | The loss of the voting pool stalls the guests of every pool. | All grantors are in one pool. | A limit of a new feature. A cluster with one pool is as before. |
| V30 | A gateway that is very short of processor time can take one of its threads for hung, and restart. | [A gateway with a hung thread is now replaced](gateway-succession.md) after 3.5 s. | **Weaker** on a starved host. Stronger for a thread that does hang. |
| V31 | A store's file may take three times its data more, within its capacity and a sixty-fourth of the file system's spare room. | Writes share requests only where free space is in long runs. | **Weaker** by design, for whatever shares that file system. |
| V35 | Only listed programs may use a disk's plain name. Once the hold is over, a client that only reads also ends an absent client's claim. | The five rules of one writer. | **Weaker** by those two refusals, which replace wrong answers. |
| V38 | A saved VM needs the token that it ran with, or `disk admit`, even if nobody has had its disk since. | A gateway cannot tell a rightful saved guest from a replaced one. | **Weaker** for a saved VM without a token. Stronger for the data. |
| V42 | A full backup of 0.3.0 is restored as a private disk. Release 0.3.0 cannot import one of 0.4.0. | A backup now says who may open its disk. | **Weaker** by one step, and with no way back. |
| V54 | Release 0.4.0 does not run beside 0.2.0, so that upgrade takes two rolls or one stop. | It serves no disk before format 3. | **Weaker.** |
| V61 | A hostile gateway can have a disk marked as one that may have lost data, if it has or had that disk. | [Refusing its reports](signed-watermarks.md#what-remains) would hide real losses. | **Weaker.** No data changes. |
| V65 | A stand-in that is 95% full stalls its slots' new writes while another replica is down. | It cannot be replaced until that replica is back. | As strong. In 0.3.0 it stopped at 90%. |
| V67 | A drive that is removed just as `drive encrypt` has erased it can join again. | [An open bug](bugs/conversion-beside-other-commands.md#a-removed-drive-joined-again) of a new command. | **Weaker** for that command alone. |
| V73 | The audit log leaves out the routine commands of backups and mirrors. | They would push all other commands out of the log. | **Weaker.** The log no longer shows that a backup has run. |
| V82 | A keeper that does not run under systemd lets a migrating VM's disks pause, unless it has `--without-systemd`. A guest that may have wrong memory is kept from running. | A killed keeper closed QEMU's socket. | Stronger for the guest's memory, and **weaker** by that pause. |

These exceptions are new in the list, but describe faults that were found since, or that the manual stated elsewhere. By reading, 0.3.0 had them too, or was worse:

- V2 and V8: a gateway that is reverted with its memory. That now also takes a write that had reached only one drive.
- V25: an NBD client that waits for the voters to reconnect.
- V26: a gateway that is frozen as a whole.
- V31: a snapshot that keeps its space after a roll-back to it.
- V35 and V36: two unseen clients with one token.
- V37: the take-over of a free disk.
- V44: QEMU before 8.2 and a paused VM.
- V49: the answers of status that can mislead.
- V52: a VM that starts just as its node is removed.

V145 to V153 are new, for pools, backups, mirrors, encryption and the replacing of a gateway's process.

In 0.5.0, V163 has an exception: a disk that is restored beside its original does not get the label by which a policy forms groups. V162 loses its exception for a disk without a point, for moments that 0.5.0 has stored.

## Clients in 0.5.0

| Id | What has changed | Why | Verdict |
| --- | --- | --- | --- |
| V17 | A writer that the gateway cannot see has one connection, and not 64, unless it shows a name over TCP. | [Two such clients both wrote](bugs/two-machines-wrote-with-one-token.md). | Weaker, so that V35 and V36 hold. |
| V35, V36 | Two unseen clients with one token both write only if the second comes from the same place while the first has no connection, or from anywhere once the first one's socket [was closed in good order](bugs/guards-for-unseen-clients-hit-sound-ones.md). Names over TCP are as before. | The same. | Stronger. |
| V37 | A take-over during a migration fences both sides. | [It fenced only the source](bugs/take-over-left-a-migration-s-destination.md). | Stronger. |

## Marked disks, in 0.5.0

A disk that may have lost data no longer opens for a new client until its loss is acknowledged, and its raw export needs `--unmarked`. `disk import` refuses a backup that has the length of a raw image, without `--backup`. [The decision](binding-marks.md) has the reasons.

`disk import` also needs an option for an image without known headers, and `disk apply` needs `--force` for a diff of Ceph whose snapshot is not named after its disk. [The bug's entry](bugs/import-trusts-what-it-cannot-check.md) has the reasons.
That only one site of a mirror can be promoted after a demotion now holds beside 0.4.0 too. The price is that V150, a planned move, [needs format 5 at the source and 0.5.0 at the standby](mirror-model.md#beside-release-040). A restore no longer falls back on the pool `default`.

In 0.5.0, V3 is stronger: [a stale epoch is served for at most a lease](pledges.md), even if most grantors are cut off. V25 is **weaker** for that. If most voters are lost in the last step of an epoch, running guests wait until they are back.

## Credentials, limits and waves, in 0.5.0

- An admin's new key [keeps each limit that is not named](bugs/new-key-has-the-limit-of-the-first-credential.md). One option used to replace them all.
- A disk [keeps its allowance](bugs/each-change-of-limits-gives-a-burst.md) when its limits change, and gets no new burst.
- A virtual node [must name its zone](bugs/three-copies-on-one-host.md#refusals-in-place-of-warnings), and a host that has a node gets no second zone. The nodes of one host change their zone together.
- A token [restores a saved VM](bugs/any-used-token-let-a-saved-guest-in.md#every-state-must-fit) only if no hypervisor but its first has written with it, and that one has quit in good order.
- A gateway in a virtual machine that was paused for two seconds [waits for the grantors](bugs/reverted-gateway-loses-writes.md#the-clock-and-the-guests), and one that was reverted admits no client until an operator acts.
- A keeper without systemd [lets no migrating disk go on](keeper.md#a-keeper-that-is-killed), except in a cluster of `paddock dev`.
- A resync's minimum rate holds [only as far as the drives can give it](resyncs-on-slow-drives.md). The rules had named no such limit.
- Two pools may no longer reboot at once if each [shares a host with a third](bugs/wave-ignores-its-hosts-other-nodes.md).
- `--group-by` gives [one moment only to the disks of one project](bugs/group-by-joins-projects.md).

A write that `NBD_CMD_DISC` follows on its connection is not taken for given up, and may land after a snapshot. The protocol demands that it be served.

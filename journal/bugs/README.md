# Bugs

One file for each bug: how it showed, what caused it, how it was fixed, what that cost, and which test shows it.
[changed-tests/](../changed-tests) lists the tests that were changed after they failed, with their reviews.
What is open in the product, or remains of a fix, is also [a known issue](../../docs/known-issues.md). That page is current, while a file here tells how things stood then. [Some suspected bugs](limits-that-break-no-promise.md) break no promise.

## Open

- [A Cinder attachment in the mode `ro` can write if the volume's flag is `False`](cinder-drops-the-mode.md)
- [A gateway that never returns keeps the cluster degraded (open)](gone-writer-keeps-the-cluster-degraded.md)
- [A gateway's restart stalls a migrating guest's disk for a pass over its memory](keeper-stalls-a-disk-for-a-pass.md)
- [`disk recover` overlooks a snapshot's older data](recovery-overlooks-a-snapshot.md)
- [Clones in the trash keep their origin from a snapshot](clones-in-the-trash-block-snapshots.md)
- [A removed snapshot keeps its space after a roll-back to it](removed-snapshot-keeps-its-space-after-a-roll-back.md)
- [Clients are refused or fail with nothing lost (open)](needless-refusals-of-clients.md)
- [A migration's old QEMU cannot quit after its gateway has restarted](old-source-cannot-quit.md)
- [A deleted Kubernetes volume keeps its nightly snapshots for good (open)](deleted-volume-keeps-its-nights.md)
- [A report that the network has held up can get a running node reported gone (open)](late-report-gets-a-node-reported-gone.md)
- [A node that is killed cannot restart while one of its devices hangs](killed-node-waits-for-a-hung-device.md)
- [A store does not start if two pages at its log's end cannot be read](unreadable-end-of-the-log-stops-a-store.md)
- [Under six nodes, ordinary faults can need `force-quorum` (open)](small-clusters-wait-for-force-quorum.md)
- [A client that overwrites its own data over several connections is hung up on](overlapping-connections-are-hung-up-on.md)
- [In a full cluster, the first overwrite of a block that a snapshot holds gets ENOSPC (open)](overwrite-of-a-snapshot-s-block-needs-space.md)
- [After a gateway's crash, reads copy their blocks while a replica is silent but not reported gone](reads-copy-beside-a-silent-replica.md)

## Open in part

- [Thousands of disks that closed at once stalled other guests](thousands-of-disks-at-once.md)
- [`disk apply` took the diff of another image of Ceph](diff-of-another-ceph-image.md)
- [A new key lifted an admin's limit](new-key-lifts-an-admin-s-limit.md)
- [A node of 0.2.0 that returned after the format's rise raised a false alarm, or never stopped](old-node-returns-after-the-rise.md)
- [A gateway with tens of thousands of disks got no excerpt](large-excerpt-is-never-sent.md)
- [No link formed over a round trip of 400 ms](no-link-over-a-long-round-trip.md)
- [A credential whose serial the log had never seen could escape its revocation](unused-credential-escapes-revocation.md)
- [A corrupt orphan write gave `EIO`, although two replicas had the acknowledged one](corrupt-orphan-fails-a-read.md)
- [`disk unmap` waited for another project's device](unmap-waits-for-another-device.md)
- [Any token that had been used let a saved guest in](any-used-token-let-a-saved-guest-in.md)
- [Three ways in which a backup store held less than it seemed to](backups-build-on-rot.md)
- [A clone whose bound an earlier release had lost showed its origin's later data](clone-without-a-bound-shows-later-data.md)
- [`drive encrypt` beside other commands and failures](conversion-beside-other-commands.md)
- [A copy at an address that the cluster had left takes its original's place](copy-at-a-former-contact.md)
- [A quorum that is forced beside a voter of 0.3.0 has two outcomes](force-beside-an-old-voter.md)
- [A client that was hung up on waited for the voters](hang-up-waits-for-the-voters.md)
- [`disk import` took damaged raw images, and said nothing](import-takes-a-damaged-image.md)
- [After a forced quorum, a range that a disk had gained gave `EIO`](late-write-fails-a-gained-range.md)
- [The window for the links slowed guests whose links were not full](link-window-slowed-guests-on-empty-links.md)
- [A taken port kept a whole process down, and a deleted socket went unnoticed](optional-listener-kept-a-process-down.md)
- [Proxmox woke a VM on a disk that had changed](proxmox-woke-a-vm-on-a-changed-disk.md)
- [Under QEMU 7.2, a guest with wrong memory had a request started](qemu-7-2-outruns-the-gateway.md)
- [Status did not name a block that failed for a floor or a bound](status-misses-a-block-below-its-floor.md)
- [Two machines both wrote with one token](two-machines-wrote-with-one-token.md)
- [Maintenance was approved beside a slow port](wave-relied-on-a-slow-port.md)
- [One slow link among a thousand refused every wave](one-slow-link-refuses-every-wave.md)
- [A wave that stood in was approved beside a replica that had missed writes](wave-that-stands-in-is-not-checked.md)
- [A gateway that ended during a live migration over vhost-user-blk left the guest with wrong data](vhost-migration-loses-reads.md)
- [Several copies lie on one host, and status says "three copies"](three-copies-on-one-host.md)
- [A node that keeps crashing is never replaced](crashing-node-is-never-replaced.md)
- [`disk recover` nearly stood still while its disk's client kept reconnecting (open in part)](recovery-starves-beside-reconnections.md)
- [A VM that is saved while its gateway restarts cannot be loaded](vm-saved-over-a-restart-cannot-be-loaded.md)
- [`node remove` ended the gateway of the node's own guests](removal-strands-a-node-s-guests.md)
- [After a stall, a guest's backlog grows for as long as a neighbour is in use](backlog-never-drains.md)
- [One hypervisor could hang the gateway of all its host's guests](hypervisor-hangs-its-gateway.md)
- [Cinder left a host its token when it had two attachments](cinder-leaves-a-shared-token.md)
- [`accept-loss` cut guests off although nothing was lost](accept-loss-cuts-off-with-nothing-lost.md)
- [A corrupt log needed `force-quorum` if the blackout came just after an event](corrupt-log-just-after-an-event.md)
- [A bit that flipped between two checks reached the guest](flipped-bit-reaches-the-guest.md)
- [A killed import can leave an empty disk, and a killed diff a larger one](killed-copy-leaves-traces.md)
- [A read waited for ever for space, beside a lost seat that was never levelled again](lost-seat-is-never-levelled-again.md)
- [A named client that resumes at another gateway revokes its own name](name-that-moves-revokes-itself.md)
- [Beyond twelve nodes, status and maintenance could miss a broken link](probes-miss-a-link.md)
- [The Proxmox plugin failed at starts, restarts and shutdowns](proxmox-calls-in-another-order.md)
- [A VM that had lost its disk got it back by migrating](replaced-guest-migrates-back-in.md)
- [A revoked admin kept the proof for `force-quorum`](revoked-admin-keeps-the-node-proof.md)
- [The seeds excused more than the fault model does](seeds-excuse-too-much.md)
- [A fill behind a silent link kept another drive from being filled](silent-link-holds-up-a-fill.md)
- [Guests stalled for seconds in a wave, and after two drives had died](stalls-of-seconds.md)
- [`upgrade --without` vouched for a node that had been restored](upgrade-vouches-for-a-restored-node.md)
- [A disk vanished after a forced quorum with no sign, and its blocks were deleted](vanished-disk-leaves-no-sign.md)
- [Commands were refused as "in use" just after a VM had ended](commands-refused-after-a-vm-has-ended.md)
- [A destination's request for the disk outlived the guest whose write made it](ended-guest-s-switch-over-is-not-withdrawn.md)
- [A node did not start on a full file system that cannot overwrite in place](no-start-on-a-full-copy-on-write-file-system.md)
- [A restart just after a failed read hid the lost block](restart-hides-a-lost-block.md)
- [While a node is too full to catch up, other hosts cannot read a new snapshot](snapshot-cannot-be-read-in-a-full-cluster.md)
- [A new connection over TCP is hung up on for what its predecessor has left behind](successor-is-hung-up-on.md)
- [Replicas that are cut off serve and store I/O under a superseded epoch](acknowledged-under-a-stale-epoch.md)
- [A snapshot whose removal a forced quorum gave up came back with later data](given-up-removal-changes-a-snapshot.md)
- [Guests stayed stalled for 20 s after their replicas had rejoined](floor-checks-delay-guests.md)
- [A gateway forgot floors that it had yet to look for](floors-forgotten-before-their-check.md)
- [Floors were dropped by the voters, failed sound blocks, and held up a close](floors-at-their-limits.md)
- [A disk's last writes left no trace if they were many, or its token was removed at once](last-writes-leave-no-trace.md)
- [After three short stalls, status could miss a disk's lost block](stalls-crowd-out-the-floors-for-status.md)
- [If both drives that acknowledged a write lose it, the older data is read](both-drives-lose-a-write.md)
- [A gateway that kept opening a disk for new clients kept its eviction out of date](gateway-keeps-its-eviction-out-of-date.md)
- [A voter with an old drive recovered on the word of a host that had been replaced](old-drive-recovers-beside-a-replaced-host.md)
- [A reverted gateway acknowledged writes that no drive kept](reverted-gateway-loses-writes.md)
- [A host that is reverted together with its memory serves older data](reverted-host-serves-older-data.md)
- [Admins, and gateways that started, still believed a revoked node](revoked-node-is-still-believed.md)
- [A revoked node can stop the cluster by way of a voter that is behind](revoked-node-lies-to-a-voter-that-is-behind.md)
- [Two voters with old drives at once undo events](two-old-voters-undo-events.md)
- [An operator is needed after a blackout from which a replica does not return whole](blackout-waits-for-every-replica.md)
- [An unanswered write can land after a snapshot that lacks it](unanswered-write-lands-after-a-snapshot.md)
- [Voters that a forced newcomer never reached elect the host that it replaced](unreached-voters-elect-a-replaced-host.md)
- [A voter that is reverted or copied with its memory can begin a second history](voter-reverted-with-its-memory.md)

## Cured by later designs

These files still tell of an open case, which a later design has cured.

- [A clone showed its origin's writes from after the clone was made](clone-shows-writes-from-after-it-was-made.md)
- [Clients that give no name cannot be told apart at one address, or behind one proxy](clients-at-one-address-cannot-be-told-apart.md)
- [A replaced VM that had named itself wrote again through another gateway](replaced-name-writes-through-another-gateway.md)
- [A reader that had named itself got another snapshot after its proxy restarted](named-reader-gets-another-snapshot.md)
- [Two histories met, and nobody was told](two-histories-ignore-each-other.md)
- [A guest came back to a later disk or snapshot of the same name](saved-guest-gets-a-namesake.md)
- [Clients that had lost nothing counted as replaced guests](innocent-guests-count-as-replaced.md)
- [Ordinary proxies were not recognised, so that their restart let a VM's disk change under it](proxies-that-were-not-recognised.md)
- [A proxy that had accepted no connection, or that another user ran, passed for its VMs](unseen-proxy-passes-for-its-guests.md)
- [A readmission let a replaced VM write again](readmission-lets-a-replaced-guest-in.md)
- [Two unrelated runs of fio wrote one disk](two-runs-of-fio-write-one-disk.md)
- [Until the format has risen to 3, the losses whose cures need it remain](cures-wait-for-format-3.md)
- [After `force-quorum`, a VM reconnected to another disk](guest-reconnects-to-another-disk.md)
- [An exclusion that never ends holds up the drain of a node with a lost block](exclusion-holds-up-a-drain.md)
- [The loans of many coalesces can take all of a store's reserve](loans-of-many-coalesces-have-no-bound.md)
- [`maintenance begin` approved a stop beside a partial partition that no write had shown](maintenance-approves-beside-a-cut.md)
- [A migration outlived its VM, and later let a second VM take the disk](migration-outlives-its-guest.md)
- [A node that is behind lets a revoked admin use what needs no quorum](node-that-is-behind-answers-the-revoked.md)
- [One close released the disk of a VM that had another connection to come back](one-close-releases-an-awaited-disk.md)
- [One broken link keeps a snapshot pending, if the disk's gateway has died](one-link-stalls-snapshots-of-unclean-disks.md)
- [In a full cluster, overwrites that get ahead of a coalesce get ENOSPC](overwrites-get-ahead-of-a-coalesce.md)
- [A read beneath an excluded replica's orphan write waits for a hung third replica](read-beneath-an-orphan-needs-both-others.md)
- [A reader at a migration's source let a second VM write under the moved guest](reader-at-the-source-lets-a-second-vm-in.md)
- [A repair hid other data from a reconciliation, and the snapshot then read two ways](repair-hides-other-data.md)
- [A replaced VM wrote again once its host had joined under another name](replaced-guest-writes-at-a-renamed-host.md)
- [Restarts forget the write of a gateway that was reported gone, and `wait` passes with two copies](restarts-forget-an-unheard-writer.md)
- [On a whole device, each object that a disk, snapshot or clone touches takes 4 MiB](small-writes-fill-a-whole-device.md)
- [`wait` succeeds while a block has no good copy](wait-passes-with-lost-blocks.md)

## Fixed

- [Large disks stalled all guests of their host at each epoch](large-disks-stall-a-host-at-each-epoch.md)
- [A client that timed out passed for one that had ended](timed-out-client-passes-for-ended.md)
- [A runner took a standby's mark off before the lost data was replaced](runner-unmarks-a-standby-too-early.md)
- [The commands and the gateway of a rehearsal's copy work on the original](a-copy-s-clients-reach-the-original.md)
- [Two refusals give useless advice about a drive of a known node](advice-ignores-a-drive-s-owner.md)
- [An archive stopped all pruning in silence](archive-stops-pruning-in-silence.md)
- [A project's attachments kept a forced eviction out](attachments-keep-a-forced-eviction-out.md)
- [A backup at a standby mixed two points](backup-at-a-standby-mixes-two-points.md)
- [The backups' key was logged, or used although exposed](backup-key-is-logged-or-exposed.md)
- [A name stood for another disk](backup-takes-a-name-for-another-disk.md)
- [Backups went to the system's drive](backups-go-to-the-system-drive.md)
- [A busy store ended a restore](busy-store-ends-a-restore.md)
- [`node zone` puts a stand-in into the zone of another copy](change-of-zone-puts-a-stand-in-beside-a-copy.md)
- [A missing drive passes for being erased, and a repeated conversion erases again](conversion-s-stages-are-guessed.md)
- [`disk create --if-absent` took a project's disk](create-if-absent-takes-a-project-s-disk.md)
- [A cut listing passed for the whole](cut-listing-restores-an-old-point.md)
- [A draining drive loses its stand-ins when its node reboots](draining-drive-loses-its-stand-ins.md)
- [A node without its key formats plain drives in format 4](drive-is-formatted-plain-in-an-encrypted-cluster.md)
- [Each change of a disk's limits gave it a new burst](each-change-of-limits-gives-a-burst.md)
- [An empty manifest counted as a backup](empty-manifest-counts-as-a-backup.md)
- [A bucket's expiry rule stopped all backups](expiry-rule-stops-all-backups.md)
- [`--group-by` joined the disks of different projects](group-by-joins-projects.md)
- [A group restore believed a partial moment](group-restore-believes-a-partial-moment.md)
- [A group restore took the earlier moment of one second](group-restore-takes-the-earlier-moment.md)
- [A guest that reconnected just as the format rose from 3 was refused its disk](guest-reconnects-as-the-format-rises.md)
- [A runner backed up a half-imported image of Ceph](half-imported-image-is-backed-up.md)
- [Imports trusted what they could not check](import-trusts-what-it-cannot-check.md)
- [A disk that was labelled late missed its group's next point](late-disk-misses-its-group-s-point.md)
- [A bucket with Object Lock took no backup](locked-bucket-takes-no-backup.md)
- [A disk that had lost data was served, and its backups came back unmarked](marked-disk-is-served-and-copied-unmarked.md)
- [A missing folder stopped the snapshots](missing-folder-stops-snapshots.md)
- [A move that had begun while its holder was away stalled a slot with two sound holders](move-outlasts-its-holder-s-return.md)
- [A new disk overwrote the standby of another group's disk](new-disk-overwrites-another-group-s-standby.md)
- [A new key had the limit of its name's first credential, or none](new-key-has-the-limit-of-the-first-credential.md)
- [A host that is installed anew refuses a drive of its own](node-refuses-its-own-unlisted-drive.md)
- [A node that restarts during `drive encrypt` stays down until the drive is overwritten](node-stays-down-while-its-drive-is-erased.md)
- [One large part of an excerpt stopped a gateway](one-large-part-stops-a-gateway.md)
- [One wrong answer to a listing deleted all old backups](one-wrong-listing-deletes-all-backups.md)
- [One project's oversized commands stalled and filled all nodes](oversized-commands-stall-and-fill-all-nodes.md)
- [A guest could make its raw image pass for a backup](raw-image-passes-for-a-backup.md)
- [A 404 to a deletion passed for done](refused-deletion-passes-for-done.md)
- [Removals and conversions give up the last good copy](removals-and-conversions-give-up-last-copies.md)
- [A gateway's host kept its rights after another had replaced it](replaced-gateway-keeps-its-rights.md)
- [A restart passes a reverted drive for complete](restart-hides-a-seen-revert.md)
- [A restore took the old site's points](restore-takes-the-old-site-s-points.md)
- [A resumed roll gave a mended command twice to one wave](resumed-roll-repeats-a-mended-command.md)
- [A retention removed a snapshot under a reader that waited for its gateway](retention-removes-a-snapshot-under-a-waiting-reader.md)
- [`scrub` finds no damage on a drive that is opened again](scrub-passes-a-drive-that-reopens.md)
- [A share's passing error hid a point](share-s-error-hides-a-point.md)
- [Replicas that were cut off with most grantors served a stale epoch without end](stale-epoch-for-a-whole-cut.md)
- [A stalled pool stopped the backups of every pool](stalled-pool-stops-all-backups.md)
- [A stand-in discards the last good copy of a block](stand-in-discards-the-last-good-copy.md)
- [A stray file damaged a chain, and a killed upload's files stayed](stray-files-in-a-store.md)
- [A time's offset was dropped](time-s-offset-is-dropped.md)
- [Three kinds of true node are taken for copies](true-nodes-are-taken-for-copies.md)
- [Undeleted backups were hidden, and deleted again](undeleted-backups-are-deleted-again.md)
- [Unfinished requests filled a node](unfinished-requests-fill-a-node.md)
- [A `disk recover` that waits overwrites a block that is lost later](waiting-recovery-takes-a-later-loss.md)
- [A wave ignored the other nodes on its hosts](wave-ignores-its-hosts-other-nodes.md)
- [`--keep` ignored a pool's quota](keep-ignores-a-pool-s-quota.md)
- [The command after `drive add` did not know the drive](added-drive-is-unknown.md)
- [A restarted gateway kept the memory of VMs that had ended](successor-inherits-guest-memory.md)
- [A read-only device showed as writable once its disk had grown](read-only-device-turns-writable.md)
- [A migrating VM could not move its disks onto Paddock](proxmox-vm-cannot-migrate-onto-paddock.md)
- [A Cinder attachment that was deleted while it connected left its token](cinder-attachment-is-deleted-while-it-connects.md)
- [A given-up write landed after a reader's read, or after a snapshot and a reconnection](given-up-write-lands-after-an-outside-read.md)
- [A take-over during a migration fenced only the source](take-over-left-a-migration-s-destination.md)
- [A token left the list while its client could still write](token-left-the-list-while-it-could-write.md)
- [Silence was taken for a client's end](silence-was-taken-for-a-client-s-end.md)
- [The guards for unseen clients hit sound ones](guards-for-unseen-clients-hit-sound-ones.md)
- [A mirror misjudged a group of which one site had no disk](mirror-misjudges-a-group-without-disks.md)
- [After an export of a demoted disk, its site did not follow](export-stops-a-demoted-site.md)
- [`mirror rejoin` named an older snapshot as the one with the disk's data](rejoin-names-an-older-snapshot.md)
- [An import over NBD believed the holes of another export](import-believes-another-export-s-holes.md)
- [A policy whose label no disk could have backed nothing up, and nothing warned](policy-with-an-impossible-label.md)
- [`backup list` called a point unreadable that had just been pruned](list-calls-a-pruned-point-unreadable.md)
- [A migration's standby was revoked when it closed after losing a connection](standby-is-revoked-by-its-own-close.md)
- [Fifteen mutants survived](mutants-survive.md)
- [The Proxmox plugin let a second guest start on a disk in use](proxmox-starts-a-second-guest.md)
- [A project could lift an operator's limits, and store far more than its quota](project-escapes-its-limits-and-quota.md)
- [A request that is repeated long afterwards can take effect twice](forgotten-request-takes-effect-twice.md)
- [A store that was truncated under its node stayed failed](truncated-store-stayed-failed.md)
- [A read in pieces panicked if its client closed meanwhile](read-in-pieces-outlives-its-client.md)
- [A mirror's point lacked a disk of its group](mirror-point-lacks-a-disk.md)
- [A planned move lost the writes of a disk that had replaced a demoted one](mirror-continues-a-term-after-its-last-point.md)
- [A planned promotion opened old data, or opened a group at both sites](mirror-promotes-by-an-old-listing.md)
- [A site that was promoted without the store was told to yield to the old source](promoted-site-yields-to-the-old-source.md)
- [A second rehearsal purged the first one's clones](second-rehearsal-purges-clones.md)
- [A forced promotion gave up the stored points after a second](forced-promotion-gives-up-on-a-busy-store.md)
- [After an accepted loss, the source overwrote the standby's good copy](mirror-overwrites-the-last-good-copy.md)
- [A standby's data reached gateways and projects that had no right to it](standby-leaks-to-another-project.md)
- [A project's snapshot blocked every planned move, and its label was unquoted in advice](project-s-names-disturb-a-mirror.md)
- [A standby dated some points by their arrival](standby-dates-a-point-by-its-arrival.md)
- [An old listing hid a whole disk, or the point that `--at` meant](old-listing-hides-a-disk-or-a-point.md)
- [A mirror turned a project's own limit into a ceiling](mirrored-limit-becomes-a-ceiling.md)
- [A demotion beside the service copied its disks in full](demotion-copies-disks-in-full.md)
- [A test restore joined its original's mirror, and a missing pool went unnoticed](test-restore-joins-the-mirror.md)
- [A new disk overwrote the last copy of a removed one](new-disk-overwrites-a-removed-one-s-copy.md)
- [Four ways in which a mirrored group stalled](mirrored-groups-stall.md)
- [A planned move opened a standby that had lost data](standby-with-lost-data-is-promoted.md)
- [A rehearsal's clone that got the mirror's label was not mirrored](kept-rehearsal-clone-is-not-mirrored.md)
- [After a refused promotion, the move could not be called off](refused-promotion-cannot-be-called-off.md)
- [A standby's runner could hide its site's promotion from the source](withdrawn-claim-hides-a-promotion.md)
- [Beside release 0.4.0, two promotions at one moment open both sites](both-sites-open-beside-0-4-0.md)
- [An unreadable object stopped a disk's backups, and a new disk cost a group its last whole moment](backups-stop-or-lose-a-moment.md)
- [An accepted loss left two copies on one host for good](accepted-loss-leaves-two-copies-on-one-host.md)
- [After a forced quorum, a guest that started just after its gateway was refused](guest-started-just-after-its-gateway-is-refused.md)
- [An answer without I/O did not flag a migrating guest](answer-without-io-set-no-flag.md)
- [A hypervisor that counts from offset 256 saw an empty disk](configuration-at-offset-256.md)
- [The package that was guided by a profile crashed at its start](guided-build-crashes.md)
- [A key that came before format 4 closed the way back](key-before-format-4.md)
- [A command of release 0.3.0 took the drives' key out of a node's credential](old-command-drops-a-node-s-key.md)
- [The leader asked to be woken in the past, beside a rehearsal](leader-is-due-in-the-past-beside-a-rehearsal.md)
- [A misled voter outlasted its fork](misled-voter-outlasts-its-fork.md)
- [QEMU sleeps for a second after a refused reconnection](qemu-sleeps-after-a-refused-reconnection.md)
- [A read waited for ever for a floor that the state refuses](read-awaits-a-refused-floor.md)
- [A reinstalled host was told to erase its drives](reinstalled-host-was-told-to-erase.md)
- [A replica panicked when its refusal carried an entry with an added field](stale-refusal-could-not-carry-an-added-field.md)
- [A stand-in let an orphan write through a fill](stand-in-lets-an-orphan-write-through-a-fill.md)
- [A successor dialled the drives for one thread only, and did not name absent voters](successor-dials-for-one-thread.md)
- [Two stories passed by their timing](two-stories-passed-by-their-timing.md)
- [Format 3 could have two writers on record](two-writers-after-a-shortened-key.md)
- [Four mutants survived format 4, signed watermarks and the links' window](mutants-survive-three-changes.md)
- [Three mutants survived the new rules of ownership](ownership-mutants-survive.md)
- [`paddock top` failed during an upgrade](top-failed-during-an-upgrade.md)
- [A shard without a runner, and a chain that had missed a change, went unnoticed](backups-fail-in-silence.md)
- [A cancelled standby takes the disk in the next migration](cancelled-standby-returns.md)
- [`backup forget` deleted the backups of a disk that had another name by then](forget-deletes-a-renamed-disk-s-backups.md)
- [A process took another's socket when that one restarted](gateway-took-another-s-socket.md)
- [A group was restored without some of its disks, or from an old moment](group-is-restored-in-part.md)
- [A running guest that had lost its disk was reported as ended](running-loser-is-reported-as-ended.md)
- [Two VMs with one token on one host both wrote](two-vms-with-one-token.md)
- [The simulator would not have noticed a revoked caller's creation](check-of-callers-misses-a-creation.md)
- [The configuration took values that make no sense](configuration-took-senseless-values.md)
- [A flattening brought back a floor that an accepted loss had ended](flattening-brings-back-an-ended-floor.md)
- [A flattening turned a lost block into zeroes](flattening-turns-a-lost-block-into-zeroes.md)
- [After a forced quorum, a late write in a base failed a block that its clone had itself](late-stamp-fails-a-clone-s-own-block.md)
- [Queued replies were hashed again at every write](queued-replies-were-hashed-at-every-write.md)
- [A write got ENOSPC although its returning home drive had space](reservation-did-not-wait-for-a-first-pass.md)
- [A restored disk lost its project, and was open to every gateway](restored-disk-is-open.md)
- [The format rises past an old gateway that is cut off](rise-passes-a-gateway-that-is-cut-off.md)
- [An NBD connection over TLS 1.2 ended after 16 million records](tls-1-2-connection-ended.md)
- [`top` omitted the heaviest disk, and status called waiting disks served](top-and-status-miss-what-guests-feel.md)
- [UEFI could not load a boot file of over 32 MiB over vhost-user-blk](uefi-could-not-load-a-large-file.md)
- [A log that nobody read stopped guests](unread-log-stopped-guests.md)
- [In a full cluster, writes waited for a zone that was just as full](write-waits-for-a-full-absent-replica.md)
- [A disk's used bytes were too low during a catch-up](used-bytes-are-too-low.md)
- [Four commands said something untrue](four-commands-say-something-untrue.md)
- [A request for a heartbeat kept its place in a drive's lane for good](heartbeat-request-keeps-its-lane.md)
- [A slot kept two copies while its third drive was full](full-drive-leaves-two-copies.md)
- [`roll` and `wait` went on beside a gateway that was cut off from a zone](roll-relies-on-a-cut-off-gateway.md)
- [An empty store did not warn of a full file system](empty-store-gives-no-warning.md)
- [No diff could be exported of a disk whose first block was lost](lost-first-block-stops-every-diff.md)
- [The Proxmox plugin trusted a dead device, and waited for a dead standby](proxmox-trusts-what-is-left-over.md)
- [A tenant's writable Cinder volume got a read-only token](tenant-s-writable-volume-is-read-only.md)
- [`disk flatten` succeeded although a removal had cancelled it](cancelled-flattening-passes-for-done.md)
- [No snapshot could be exported through a gateway in a container](backups-fail-in-a-container.md)
- [A crash and one bad page dropped commits that had been answered](bad-page-drops-answered-commits.md)
- [Cinder's rebuild from a snapshot kept later data](cinder-rebuild-keeps-old-data.md)
- [The Cinder driver believed a revoked node, and let read-only attachments write](cinder-trusts-too-much.md)
- [A staging that failed left its NVMe controller](failed-staging-leaves-its-device.md)
- [Cinder gave a second instance a volume whose records were reset under the first](cinder-attaches-a-forgotten-instance-s-volume.md)
- [A gateway that stopped left a long request on a limited disk unanswered](stop-leaves-a-long-request-unanswered.md)
- [A `cinder-volume` that died left its tokens](failed-cinder-attachment-leaves-its-token.md)
- [The guide's restore failed beside its nightly job](nightly-job-disturbs-a-restore.md)
- [Under a long lease, commands that wait for a fence failed beside a silent node](long-lease-outlasts-a-command.md)
- [A disk that grew during a restore got a wrong checksum](growth-during-a-restore-spoils-its-checksum.md)
- [A copy panicked if its gateway had stopped](copy-panics-when-its-gateway-stops.md)
- [The hold on the format lapses with its one node](hold-on-the-format-lapses.md)
- [A forced copy of a cluster stopped the original](forced-copy-stops-the-original.md)
- [Two zones were shut down cleanly, and the one that returned needed `force-quorum`](clean-shutdown-leaves-seven-voters.md)
- [A store in the data folder did not grow with its file system](data-folder-does-not-grow.md)
- [`drive add` gave up a drive with the last copy](drive-add-gives-up-a-needed-drive.md)
- [A failed `apply` was never undone once its base had been removed](failed-apply-loses-its-base.md)
- [A block gave `EIO`, and then older data](failed-block-gives-older-data.md)
- [Writes that followed a lost growth came back with the next](lost-growth-s-writes-come-back.md)
- [A vouch for a stand-in outlived its second loss of power](vouch-outlives-a-second-rejoin.md)
- [A clone's block went on failing after its base had a good copy again](floor-hides-a-healed-base.md)
- [A disk that is renamed between two pages of a list is missed, or comes twice (no bug)](rename-between-two-pages.md)
- [A roll that was interrupted while it reserved a wave could not go on](roll-trips-over-its-own-reservation.md)
- [A wave was approved before its stand-ins were ready](wave-is-approved-before-its-stand-ins.md)
- [A write waited for ever for a fill that did not fit](write-waits-for-a-fill-that-does-not-fit.md)
- [A file system's space counted once for each folder on it](file-system-counts-several-times.md)
- [A flattening gave up a block that a replaced drive still had](flattening-gives-up-an-old-copy.md)
- [A flattening dropped a disk's floors, and a recovery did not](floors-end-with-the-wrong-commands.md)
- [A copy that had grown refused its source's next diff](grown-copy-refuses-its-diffs.md)
- [A disk that grew beside one stalled request stopped altogether](growth-beside-a-stalled-slot-stops-the-disk.md)
- [A drive that hung from the node's start was called missing](hung-drive-is-called-missing.md)
- [`--keep` removed snapshots of another origin](keep-removes-other-snapshots.md)
- [At 256 snapshots, a job with `--keep` stopped for good](keep-stops-at-the-most-snapshots.md)
- [A move of a stalled slot's last running holder made guests wait for the incoming drive](last-running-holder-is-moved.md)
- [A late removal destroyed snapshots that its caller had never seen](late-removal-destroys-unseen-snapshots.md)
- [A long request that started off a block boundary tore blocks](long-request-tears-a-block.md)
- [Status named the wrong disk for a lost block under a clone](lost-block-under-a-clone.md)
- [A node joined with a mistyped zone, and nothing said so](mistyped-zone-goes-unremarked.md)
- [A drive that worked again stayed failed while guests waited for it](needed-drive-stays-failed.md)
- [The guide's job made backups that could not be restored](nightly-job-builds-on-another-snapshot.md)
- [The guide's job stored another disk's data after a rename](nightly-job-stores-another-disk.md)
- [A replaced VM resumed on a disk that `disk apply` or fio had changed](old-guest-resumes-after-a-copy-has-written.md)
- [One device under two paths became two drives, and lost its data](one-device-under-two-paths.md)
- [`trash list --after NAME` repeated its page](pages-of-the-trash-never-end.md)
- [A panic in a command would have stopped every node for good](panic-in-a-command-stops-every-node.md)
- [A partition of a mapped disk passed for a drive](partition-of-a-mapped-disk-passes-for-a-drive.md)
- [Pings kept a replica's window shut for ever](pings-keep-a-window-shut.md)
- [A project's disk was open to every gateway](project-s-disk-is-open-to-every-gateway.md)
- [Resets of its controller stopped a mapped disk with one stalled slot](nvme-resets-stop-a-disk.md)
- [A token's vhost-user-blk socket could not be reached if its disk had a long name](token-s-socket-is-out-of-reach.md)
- [The CSI node plugin wrote volumes that it should have left alone](csi-writes-what-it-should-not.md)
- [`disk map` and `disk unmap` mistook their device](map-and-unmap-mistake-their-device.md)
- [A read-only token let its host write](read-only-token-lets-its-host-write.md)
- [A project saw the names of other projects' disks](project-sees-other-projects-disks.md)
- [A diff from `export --quick` applied to the wrong base](quick-diff-fits-another-base.md)
- [Recovery ran below its cap after a drive was removed](removed-drives-share-the-recovery-cap.md)
- [A removed token's stalled write landed after the removal had returned](removed-token-s-stalled-write-lands.md)
- [A repeated detachment succeeded while the old host still wrote](repeated-detachment-does-not-fence.md)
- [Repeating a night of the guide's job destroyed later backups](repeated-night-destroys-backups.md)
- [A repeated request gave a join token that outlived its expiry](repeated-request-revives-a-join-token.md)
- [A waiting write reserved its space once for each id of its layer](reservation-counts-once-for-each-id.md)
- [Seeds passed although a snapshot vanished, or could not be opened](seeds-miss-a-vanished-snapshot.md)
- [A drive that had been swapped was not found once its path changed](swapped-drive-is-not-found.md)
- [A node that had missed a detachment let any gateway read the disk](node-that-is-behind-serves-a-detached-disk.md)
- [A token could be made for a revoked gateway](token-for-a-revoked-gateway.md)
- [The trash was purged before its time, with no warning](trash-is-purged-early.md)
- [Acknowledged writes vanished after a disk was renamed during a background job](two-workers-serve-a-renamed-disk.md)
- [A drive that could read nothing counted as a good copy](unreadable-drive-counts-as-a-copy.md)
- [The upgrade forgets a client that the old gateway could not see](upgrade-forgets-an-unseen-client.md)
- [With one replica full and one away, a write gets ENOSPC although the absent one has space](write-fails-while-a-replica-with-space-is-away.md)
- [A rebuilt host was emptied and exited, for the removal of the host before it](removal-outlives-its-host.md)
- [One broken link between two nodes made reads of new snapshots wait for ever](one-link-stalls-new-snapshots.md)
- [A drive that was put back brought other data into a reconciled snapshot](put-back-drive-changes-a-snapshot.md)
- [A rebuild replaced a write that it had acknowledged by the stamp of a corrupt orphan](rebuild-copies-a-corrupt-orphan.md)
- [A scrub left the manifest and the superblock as they were, so the next start erased the store](scrub-skips-the-manifest.md)
- [A host with a wrong clock or address waited, and did not say why](cause-of-a-wait-is-hidden.md)
- [The revocation that `credential replace` prints is refused for an issued credential that was never used](printed-revocation-is-refused.md)
- [A resumed roll rebooted a node again that had just gone down, and two zones were down at once](roll-commands-a-node-twice.md)
- [Import and export reported success for the wrong bytes](copies-succeed-with-the-wrong-bytes.md)
- [`accept-loss` failed with 40,000 disks](accept-loss-fails-with-many-disks.md)
- [`accept-loss --node` gave up a last good copy in a slot that it did not cover](accept-loss-forces-a-removal.md)
- [`accept-loss` gave up more than it had to, and status called a wait a loss](accept-loss-gives-up-too-much.md)
- [`accept-loss` said that nothing was known to be lost, although blocks would stay unreadable](accept-loss-hides-blocks-without-data.md)
- [Two refusals of `accept-loss` said something untrue](accept-loss-refusals-mislead.md)
- [`accept-loss` let ruled-out writes back into a slot that it could not restart](accepted-loss-changes-a-slot-that-it-keeps.md)
- [An accepted loss in an image changed its clones and snapshots under their clients](accepted-loss-changes-running-clones.md)
- [After `accept-loss`, a further loss was accepted silently, even that of the last whole copy](accepted-loss-covers-later-losses.md)
- [`accept-loss` ended a drive's wait for its verifier although it kept the copy](accepted-loss-ends-a-wait-too-early.md)
- [`accept-loss` ended the wait for a verifier that ran and still had the write](accepted-loss-skips-a-running-verifier.md)
- [A node with a new, blank drive never started under systemd](blank-drive-never-starts.md)
- [A drive that was put back was emptied for a comparison that it had taken part in](check-that-saw-the-drive-empties-it.md)
- [A drive that was put back spread an orphan write](drive-that-is-put-back-spreads-an-orphan.md)
- [A drive that is put back while both other replicas are `Out` saves only 64 last good copies](full-lists-of-out-nodes-keep-no-slot.md)
- [A node went on serving from a store that was deleted](node-serves-from-a-deleted-store.md)
- [A drive that is put back deletes the last good copy beside a stale replica](put-back-drive-beside-a-stale-replica.md)
- [A drive that was put back deleted last good copies although it could have no orphan write](put-back-drive-is-emptied-for-nothing.md)
- [A rebuild that spanned a handover left a damaged stamp out, and older data was read](rebuild-across-a-handover-reads-older-data.md)
- [After `accept-loss`, the end of one rebuild deleted a new write on another replica](rebuild-s-end-deletes-a-new-write.md)
- [Giving up a verifier changed a snapshot](accepted-loss-shows-a-hidden-block.md)
- [The API's description lacked the bodies of 15 requests](api-description-lacks-bodies.md)
- [The API dropped unknown fields, so a mistyped limit removed all limits](api-drops-unknown-fields.md)
- [`disk apply` failed if its diff grew the disk and the gateway had `reconnect_on_growth`](apply-is-hung-up-on-as-its-disk-grows.md)
- [`disk apply` overwrote a VM's writes, and took a wrong snapshot](apply-overwrites-a-guests-writes.md)
- [A disk that had been slow for long was not throttled for just as long](arrears-have-no-bound.md)
- [`disk attach` let a replaced VM overwrite its successor's data](attaching-let-a-replaced-vm-write.md)
- [One old drive and one absent node gave two histories](attester-is-deceived.md)
- [One bad sector in the event log kept a node from starting](bad-sector-in-the-event-log-stops-the-start.md)
- [After a blackout of a large cluster, reports of verified slots swamped the voters, and ordering stopped](blackout-swamps-the-voters.md)
- [After a blackout of 600 nodes the state grew fivefold, and one entry could hold up ordering](blackout-swells-the-state.md)
- [After a blackout, two whole zones ordered nothing without an operator](blackout-without-a-zone-needs-an-operator.md)
- [After a forced quorum that was called safe, a candidate counted the replaced host](candidate-counts-a-replaced-host.md)
- [A catch-up of scattered writes fell behind the guests](catch-up-of-scattered-writes-is-slow.md)
- [A catch-up took the square of the node's slots](catch-up-takes-the-square-of-the-slots.md)
- [A change to a name that ends in `previews` was sent as a read](change-passes-for-a-preview.md)
- [A host released its claim while its guest's last write could still land](claim-released-before-its-last-write.md)
- [A client that ended while its gateway was down left its disk held](client-that-ended-with-its-gateway-kept-its-disk.md)
- [A coalesce and an inspection waited for each other for ever](coalesce-and-inspection-wait-for-each-other.md)
- [A coalesce gave up a block that no drive could read at that moment](coalesce-gives-up-a-block-that-no-drive-can-read.md)
- [Status showed nothing for a moment while a coalesce carried a lost block along](coalesce-hides-a-lost-block-from-status.md)
- [After an accepted loss, a coalesce could delete the last copy of a block](coalesce-outlasts-an-accepted-loss.md)
- [The removal of a second snapshot turned a coalesce away from the top layer, and a write was lost](coalesce-turns-away-from-the-top-layer.md)
- [A coalesce beside an exclusion lost an acknowledged write](coalesce-under-an-exclusion-loses-a-write.md)
- [A coalesce freed nothing while one replica was away and another was too full to catch up](coalesce-waits-for-a-second-copy.md)
- [A name with a member's id shut that member out](colliding-name-shuts-a-member-out.md)
- [A voter granted leases beside a copy of its drive](copied-voter-grants-leases.md)
- [A voter helped to report a process gone while a copy of its drive granted it a lease](copied-voter-reports-others-gone.md)
- [The copies of a damaged last write differed until its generation ended](copies-of-a-damaged-last-write-differ.md)
- [An import or export ignored a signal that came during its last request](copy-ignores-a-late-interruption.md)
- [A copy of a voter's drive voted beside the original](copy-of-a-voter-votes-beside-it.md)
- [A corrupt event log could lose its claim, so that three voters needed an operator](corrupt-log-loses-its-claim.md)
- [A migration's destination that was cut off for longer than its hold was barred, and rightly so](cut-off-destination-is-barred.md)
- [A host that had just returned was barred from its own disks](returning-host-bars-itself.md)
- [Damage in one block made a resync destroy both good copies of another](damage-in-one-block-destroys-another.md)
- [A node's service could not use a data folder under /home](data-folder-under-home-is-refused.md)
- [Two dependencies had security advisories](dependencies-with-advisories.md)
- [A migration's destination was barred after the source's gateway had hung up on its own guest](destination-barred-after-the-source-was-hung-up-on.md)
- [A migration's destination kept the disk for ever, if its guest ended while its first write waited](destination-keeps-the-write-of-a-guest-that-ended.md)
- [A guest that had moved and only read was still answered after its disk was taken](destination-reads-after-take-over.md)
- [Until its first write, a migrated guest could read one block in two ways](destination-reads-change-their-mind.md)
- [A migration's destination read past the orphan write of a source that had died](destination-reads-past-a-dead-source.md)
- [A hostile destination could write while the source was absent, and the source was not barred](destination-writes-behind-an-absent-source.md)
- [A gateway could have slots compared without end, by detaching a disk or restarting](detaches-bypass-the-limit-on-hints.md)
- [`paddock dev` waited for other programs while it restarted a process](dev-waits-for-other-programs.md)
- [`disk apply` wrote another diff than the one that it had checked](diff-is-overwritten-while-it-is-applied.md)
- [`apply` accepted a diff that was pieced together from two](diff-that-is-pieced-together-is-applied.md)
- [A gateway that lagged gave a dirty bitmap that called changed blocks unchanged](dirty-bitmap-from-a-stale-view.md)
- [A late write could release the disk of a running guest](disk-released-after-a-late-write.md)
- [`replace-drive` refused a node that had only just died](drive-of-a-dead-node-is-not-replaced.md)
- [Intact drives that are put back were not trusted](drives-that-are-put-back-are-not-trusted.md)
- [A process of an earlier commit was not refused for its version](earlier-program-is-not-refused-clearly.md)
- [`accept-loss --node ""` gave up every node that was out](empty-name-gives-up-every-node.md)
- [A write of a guest that had ended at a migration's source appeared between two reads at the destination](ended-source-writes-behind-the-destination.md)
- [While epochs keep coming, a busy gateway completes no request](epochs-starve-a-busy-gateway.md)
- [While epochs keep coming, a resync over a slow link never ends](epochs-starve-a-slow-resync.md)
- [A quick series of removals starves the reads of a disk's snapshots and clones](removals-starve-a-clone.md)
- [Writes were ignored after a forced quorum that gave up an earlier one](era-is-used-twice.md)
- [A read returned older data, because an excluded orphan write hid a block's good copy](excluded-orphan-hides-a-good-copy.md)
- [An exclusion ruled out the last copy of an acknowledged write](exclusion-rules-out-the-last-copy.md)
- [The runbook for an expired credential could not work, and nothing warned of the expiry](expired-credential-cannot-be-renewed.md)
- [`disk export` of a disk mixed two moments](export-mixes-two-moments.md)
- [A failed import removed whatever disk had its name by then](failed-import-removes-another-disk.md)
- [One failed read destroys good blocks](failed-read-destroys-good-blocks.md)
- [A VM never booted from vhost-user-blk with a queue of 256 or more](firmware-hangs-on-a-large-queue.md)
- [A first node that had once failed to save the voters' addresses never tried again](first-node-does-not-save-the-voters.md)
- [An entry of a forced log passed for the lost one at the same position](forced-log-s-own-entry-passes-for-a-lost-one.md)
- [An orphan write came back after a forced quorum had given up a handover](forced-quorum-gives-up-a-handover.md)
- [A hidden block showed after a forced quorum had given up a reconciliation](forced-quorum-gives-up-a-reconciliation.md)
- [An unanswered write appeared after a forced quorum had given up an exclusion](forced-quorum-gives-up-an-exclusion.md)
- [After a forced quorum, an exclusion ruled out the last copy of an acknowledged write](forced-quorum-hides-a-drive-from-before-an-exclusion.md)
- [After a forced quorum, new writes were acknowledged and then ignored](forced-quorum-ignores-later-writes.md)
- [`force-quorum` called itself safe when it was not](forced-quorum-is-called-safe.md)
- [After a forced quorum, giving up a verifier cut guests off if a replica was left out](forced-quorum-passes-for-a-loss-of-data.md)
- [Damage that a gateway forged on its own disk hid the lost blocks of others](forged-damage-hides-real-damage.md)
- [A founder that kept no notes founded the cluster again when it was restored](founder-without-notes-founds-again.md)
- [Beside 64 lost blocks, the operator could not accept a last copy that nobody can confirm](full-damage-list-hides-an-unconfirmed-copy.md)
- [A replica that was too full to catch up kept a removed snapshot from freeing space](full-replica-holds-up-a-coalesce.md)
- [A gateway forges commits of the write-ahead log, and erases other hosts' disks](gateway-forges-commits-of-the-write-ahead-log.md)
- [A gateway could hold up `wait` for ever, and status did not name it](gateway-forges-damage-and-blocks-wait.md)
- [A gateway forges digests, so that resyncs copy nothing](gateway-forges-digests.md)
- [A hypervisor that could not reach the cluster never finished booting, and `dpkg` hung on it](gateway-holds-up-boot-and-dpkg.md)
- [A gateway that has outlived its contacts never starts again](gateway-outlives-its-contacts.md)
- [A gateway's evidence of a rollback protected only its own reads](gateway-s-evidence-protects-too-little.md)
- [A gateway saved the voters of an old view, and then followed a revoked node](gateway-saves-the-voters-of-an-old-view.md)
- [A gateway could save up a long gap between epochs for the next rebuild](gateway-saves-up-a-long-gap.md)
- [A gateway that joined on a node's host kept the node from starting again](gateway-takes-its-node-s-socket.md)
- [A forced quorum that gave up a snapshot, a roll-back, a growth or a handover lost writes in silence](given-up-change-loses-writes-in-silence.md)
- [An unanswered write appeared once the operator had given up a verifier](giving-up-a-verifier-ends-an-exclusion.md)
- [A guest could move to a gateway that had not heard of its disk's growth](guest-brings-a-size-that-its-destination-lacks.md)
- [Hanging up on a client's last connection could release its disk](hang-up-released-a-live-client-s-disk.md)
- [Over TLS, the gateway hung up on a healthy client with many connections](healthy-tls-client-was-hung-up-on.md)
- [A node that had not heard of a new disk dropped its hints, and `wait` passed with two copies](hint-for-a-new-slot-is-dropped.md)
- [A host and its running copy kept slow voters from ever electing a leader](host-and-copy-keep-elections-from-ending.md)
- [A voter whose event log hangs counts as voting](hung-event-log-goes-unnoticed.md)
- [An idle VM lost its disk two minutes after its gateway had restarted](idle-vm-lost-its-disk.md)
- [An import made its disk while the founder was the only voter](import-begins-with-one-voter.md)
- [An import overwrote the disk of that name in another cluster](import-overwrites-another-cluster-s-disk.md)
- [An incoming replica repaired from the outgoing one alone, and `wait` passed with two copies](incoming-replica-repairs-from-the-outgoing-one.md)
- [A proxy under inetd, or one that dials first, was not recognised](inetd-proxies-were-not-recognised.md)
- [`inspect` showed a store that its node no longer used](inspect-shows-a-replaced-store.md)
- [One store without a header made `inspect` fail for all](one-bad-store-fails-inspect.md)
- [An inspection destroyed the last copy of an acknowledged write](inspection-outranks-an-acknowledged-write.md)
- [An interrupted import left half a disk, or barred its own host](interrupted-import-leaves-half-a-disk-or-a-bar.md)
- [An interrupted `paddock init` could not be repeated](interrupted-set-up-cannot-be-repeated.md)
- [`credential issue` overwrote the cluster's signing key](issue-overwrites-the-authority.md)
- [A kill while the drive recorded a rejoin left that drive unproven](kill-while-a-rejoin-is-recorded.md)
- [The disk of a killed import or apply looked whole](killed-import-looks-whole.md)
- [Killed readers that had named themselves shut other clients out](killed-readers-shut-others-out.md)
- [The last good copy of a block is given up](last-good-copy-is-given-up.md)
- [A command took effect twice, or long after it had failed](late-command-discards-newer-writes.md)
- [A heartbeat that was held up passed for a fresh one, so `paddock wait` succeeded with two copies](late-heartbeat-passes-for-a-fresh-one.md)
- [A closed connection's write landed after a failover to a connection that was already open](late-write-after-a-failover.md)
- [A dead connection's write landed where a newer one had been told of a hole](late-write-fills-a-reported-hole.md)
- [A write that was sent ahead of its handshake could land on newer data](late-write-sent-ahead-of-the-handshake.md)
- [Through a proxy or tunnel, a dead connection's write landed on newer data](late-write-through-a-proxy.md)
- [A gateway that was out of descriptors let a closed connection's write land](late-write-when-out-of-descriptors.md)
- [With damage on both other replicas, a hidden block replaced a snapshot's](left-out-copy-is-accepted-unchecked.md)
- [Status said three copies while a replica was left out of a snapshot](left-out-replica-counts-as-a-copy.md)
- [A listing could miss an object while a coalesce moved it](listing-misses-a-pruned-object.md)
- [Disks with long names had the same serial number](long-names-share-a-serial-number.md)
- [A large wave that was refused could be reserved by another copy of the same request](long-refusal-is-not-logged.md)
- [A look through a VM's proxy released its disk](look-through-a-proxy-releases-the-disk.md)
- [Status said "three copies" while lost blocks that a scrub had found were still lost](lost-blocks-beyond-the-list-are-forgotten.md)
- [A lost last block could never be overwritten if the disk ended within it](lost-last-block-cannot-be-overwritten.md)
- [Queries that were lost for long slow down every move afterwards](lost-queries-count-as-slow.md)
- [`maintenance begin` and `replace-drive` ignored the missed writes of a guest that runs on a node](maintenance-ignores-a-node-s-own-gateway.md)
- [`maintenance begin` approves a reboot that stalls guests](maintenance-ignores-a-replica-that-is-behind.md)
- [`maintenance begin` is refused on a busy but healthy cluster](maintenance-is-refused-on-a-busy-cluster.md)
- [`maintenance begin` approved a wave although a node that it depends on had fallen silent](maintenance-overlooks-silent-nodes.md)
- [A guest got EIO for blocks that had two good copies](merged-reads-fail-together.md)
- [A node whose block device was missing stored in memory](missing-device-becomes-a-file-in-memory.md)
- [A mistyped serial shut nobody out, and a token without a name admitted a second admin of one name](mistyped-serial-reports-success.md)
- [A mistyped serial left a node's old key working](mistyped-serial-spares-a-node-s-old-key.md)
- [A move deleted the last good copy of a block whose stamp could not be read](move-deletes-a-copy-behind-an-unreadable-stamp.md)
- [Moves filled a node beyond 90%](moves-fill-a-node.md)
- [Moves that fitted only one at a time were all called off, again and again](moves-that-fit-one-at-a-time-are-all-called-off.md)
- [A new disk is placed on two dead nodes](new-disk-on-dead-nodes.md)
- [When no thread could be started, one `paddock status` aborted every node](node-aborts-when-out-of-threads.md)
- [A node acknowledged writes after it had named its final watermark](node-acknowledges-after-its-goodbye.md)
- [A node ended when it was out of descriptors for a moment](node-ends-when-out-of-descriptors.md)
- [A node started before its drive was mounted, and rejoined as empty](node-starts-before-its-drive-is-mounted.md)
- [A node that was behind gave a revoked admin, or a withdrawn token, a new credential](node-that-is-behind-obeys-the-revoked.md)
- [A new node that loads a snapshot is never made a voter, if many of its new disks are put off](node-that-skips-its-join-never-votes.md)
- [A removed node that was enrolled again never voted](re-enrolled-node-never-votes.md)
- [A voter that voted by its note had forgotten another node's later boot](note-forgets-a-boot.md)
- [A node's note was believed, whoever had written it](note-is-believed-whoever-wrote-it.md)
- [A voter believed a stale note after `notes` was changed and changed back](notes-go-stale-when-their-folder-is-changed.md)
- [An old drive passed for proven if a forced quorum gave up its node's later rejoin](old-drive-matches-a-forced-log.md)
- [A replaced host could go on writing after `take-over` had returned](old-host-writes-after-take-over.md)
- [Putting an old image back twice left a slot `DATA_LOST`](old-image-twice-leaves-a-slot-lost.md)
- [`paddock wait` took three more kinds of report for proof of writes that they knew nothing of](old-report-passes-for-a-fresh-one.md)
- [A drive that is put back did not count if its host had just run an older copy of it](older-copy-spoils-the-return-of-a-drive.md)
- [One bad sector in the write-ahead log cost a restarting node all its slots](one-bad-sector-costs-every-slot.md)
- [One empty drive and plain restarts ended in `DATA_LOST`, although all the data existed](one-empty-drive-and-restarts-need-an-operator.md)
- [One failed read of a drive that was put back deleted the last good copy](one-failed-read-costs-the-last-good-copy.md)
- [One crash with an old drive gave a stale read, or lost an acknowledged write for good](one-old-drive-gives-a-stale-read.md)
- [After one long pause of a replica, moves stay slow for four times as long](one-pause-slows-recovery-for-long.md)
- [One token admitted two hosts as the same node](one-token-admits-twin-nodes.md)
- [Naming the next destination took the disk from the only running guest](onward-migration-fences-the-guest.md)
- [An open was refused as barred after `readmit` had returned](open-is-refused-by-an-old-view.md)
- [An orphan write came back with a drive, after reads had settled that it never happened](orphan-write-comes-back-with-a-drive.md)
- [One damaged copy and a node that is `Out` lose a write](out-node-beside-a-stale-replica.md)
- [A resync asks again for pages that a slow link still carries](overtaken-page-is-asked-for-again.md)
- [A snapshot that was pending when a loss was accepted was taken afterwards](pending-snapshot-outlasts-an-accepted-loss.md)
- [A node with hundreds of open events loads one snapshot after another](proposals-keep-a-node-loading-snapshots.md)
- [A migration's source behind a proxy lost its bar when the disk was to migrate back](proxied-source-is-let-in-by-a-migration-back.md)
- [A slot moved away from a drive that had been put back, once its node was `Out`](put-back-drive-is-given-up-once-out.md)
- [A drive that was put back deleted the last good copy while the other replicas were `Out`](put-back-drive-while-the-others-are-out.md)
- [Two boots, or two forced histories, drew the same number once in 65,536 times](random-boots-and-terms-collide.md)
- [Read errors at a start made a voter erase its event log](read-errors-at-a-start-erase-the-event-log.md)
- [Read errors at a start make a node erase its store](read-errors-at-a-start-erase-the-store.md)
- [After a gateway's crash, reads during a reboot caused a bulk catch-up](reads-cause-a-bulk-catch-up.md)
- [In a full cluster, reads never end after a drive is replaced](reads-hang-beside-a-wiped-node-in-a-full-cluster.md)
- [In a full cluster with a node away, reads could wait for space](reads-wait-in-a-full-cluster.md)
- [An epoch that a drive had recorded still counted after a forced quorum](recorded-epoch-after-a-forced-quorum.md)
- [The record of an epoch stalled a node whose file system was full](recorded-epoch-stalls-a-full-node.md)
- [A reconnection with a dirty bitmap could release its disk, or get another snapshot's bitmap](refused-bitmap-releases-the-disk.md)
- [A refused vhost-user client held the disk for as long as its process lived](refused-hypervisor-holds-the-disk.md)
- [A removal without `--force` gives up the last good copy of a block](removal-gives-up-the-last-good-copy.md)
- [A removed node joins again when its drive is emptied](removed-node-comes-back.md)
- [A removed node comes back with a credential from `credential issue`](removed-node-returns-with-an-issued-credential.md)
- [`node add` refused the name of a removed node](removed-node-s-name-cannot-be-added.md)
- [In a full cluster, removing a snapshot freed nothing](removed-snapshot-frees-nothing-in-a-full-cluster.md)
- [A repair at a migration's source could change a block that the destination had read](repair-undoes-what-a-destination-has-read.md)
- [A repeated request got another answer once its disk had been removed](repeated-request-gets-another-answer.md)
- [Over vhost-user-blk, a write that had been read and overwritten came back after the gateway was killed](repeated-vhost-write-comes-back.md)
- [While epochs follow each other, a gateway's repeats fill its slow link](repeats-fill-a-slow-link.md)
- [`replace-drive` does not check the other copies](replace-drive-checks-nothing.md)
- [After a change of zones, `replace-drive` promised two copies where one was left](replace-drive-overlooks-its-own-zone.md)
- [`credential replace` could print a revocation that covered the new key too](replaced-credential-is-revoked-with-the-old.md)
- [A replaced VM wrote again over TCP or through a proxy, and a proxy's close released its disk](replaced-guest-writes-over-tcp-or-a-proxy.md)
- [A replaced process still voted, so two hosts of one name split the cluster](replaced-host-still-votes.md)
- [A TCP client that reconnected before the gateway saw the break stayed awaited](replaced-tcp-connection-stayed-awaited.md)
- [Reports of backfills piled up for as long as none was ordered](reports-of-backfills-pile-up.md)
- [A request without `Paddock-Seen` that was held up on its way could hit newer writes](request-without-position-is-judged-late.md)
- [A node whose file system was nearly full refused writes again after a restart](restart-forgets-what-was-deleted.md)
- [After a failed write, a restarted node acknowledged what only its page cache had](restart-trusts-the-page-cache.md)
- [A proxy that was restarted released its VM's disk, and let that VM back in once it had been replaced](restarted-proxy-lets-a-replaced-guest-in.md)
- [A restored first node answered at once, and could then stop the sound majority](restored-founder-answers.md)
- [Resuming a roll ends its wave's longer grace](resumed-roll-ends-grace.md)
- [A resync that once took two seconds for an answer never stored anything again](resync-collapses-on-a-slow-link.md)
- [A take-over did not wait for a removed node that might still have a lease](retired-node-is-not-waited-for.md)
- [The answers to a forgotten revert check let a reverted node serve](forgotten-check-lets-a-reverted-node-serve.md)
- [A source's token started a new guest beside a standby](source-s-token-starts-a-guest-beside-a-standby.md)
- [A process that found that it was reverted said so in one unconfirmed heartbeat](reverted-process-tells-of-it-only-once.md)
- [A node that died while a credential was revoked was never reported gone](revocation-hides-a-death.md)
- [A flood of commands kept a revocation out, and a late one shut a new host out](revocation-is-kept-out-or-comes-late.md)
- [`credential revoke` printed "revoked" for a mistyped name or role](revocation-of-nobody-reports-success.md)
- [A revoked admin kept its power through what it had begun](revoked-admin-finishes-what-it-began.md)
- [A revoked node could make admins and gateways distrust every other node, for good](revoked-node-accuses-the-others.md)
- [A roll cannot go on after a node has died in its reboot](roll-cannot-go-on-after-a-death.md)
- [A resumed roll ended another operator's reservation, and rebooted other zones under it](roll-ends-another-s-reservation.md)
- [A roll skipped the nodes that a failed one had finished, and said that it had rebooted them](roll-skips-nodes-in-silence.md)
- [A roll takes a hang for a reboot, and has two zones down at once](roll-takes-a-hang-for-a-reboot.md)
- [A roll skipped the nodes whose namesakes in another cluster had been rebooted](roll-uses-another-cluster-s-progress.md)
- [A roll waited for a node that was removed during its reboot](roll-waits-for-a-removed-node.md)
- [A disk that is rolled back to an unreconciled snapshot could read two ways](rollback-to-an-unreconciled-snapshot-reads-two-ways.md)
- [Two bad sectors in the last commit lost an acknowledged write silently](rot-in-the-last-commit-loses-a-write.md)
- [A runbook said that one `accept-loss` is enough after a forced quorum](runbook-promises-one-acceptance.md)
- [`scrub` gave an all-clear for a stopped node, after checking another at its address](scrub-checks-another-node.md)
- [`scrub` finds no damage if the node restarts](scrub-gives-a-false-all-clear.md)
- [`scrub` missed a restart if somebody else had scrubbed the node since](scrub-reports-another-s-result-after-a-restart.md)
- [Two processes of one host could write one disk by accident](second-process-wrote-a-disk.md)
- [When a second replaced drive is put back, the first can lose a write that it has acknowledged](second-put-back-drive-empties-the-first.md)
- [A second `scrub` hid the damage that the first had found](second-scrub-hides-damage.md)
- [The service's user could take over any folder, and so the host](service-user-takes-over-any-folder.md)
- [A SIGTERM in the first moment of a process was lost](sigterm-at-start-is-lost.md)
- [A slow zone made a gateway grow by 32 MiB for each of its nodes and each worker](slow-zone-fills-gateway-memory.md)
- [A resync whose every page is overtaken asks for no longer gaps, if it also gets small answers](small-answers-hide-a-starved-resync.md)
- [While one replica was away, other hosts could not read a new snapshot](snapshot-cannot-be-read-while-a-replica-is-away.md)
- [A snapshot ends a move's wait for the last good copy](snapshot-ends-the-wait-for-a-last-copy.md)
- [A snapshot could stay pending while its disk's gateway was reported gone but still served](snapshot-pending-while-its-owner-is-reported-gone.md)
- [A snapshot stays pending while a drive that was put back fails to read](snapshot-waits-for-a-failing-drive.md)
- [An ended guest's write appeared after the other side of a migration had read the block](source-writes-after-a-cancelled-migration.md)
- [An ended guest's write appeared between two reads at a migration's destination that had closed the disk in between](source-writes-after-the-destination-has-closed.md)
- [A table page whose write the drive dropped is believed](stale-table-page-is-believed.md)
- [Stalled disks block a healthy one](stalled-disks-block-a-healthy-one.md)
- [A stalled read held up its disk's release or switch-over](stalled-read-holds-up-a-release.md)
- [Reads that wait for a stalled slot keep other slots' requests from being sent](stalled-reads-keep-a-window-full.md)
- [A read that stalled in its repair held up its disk's release](stalled-repair-holds-up-a-release.md)
- [A rebuild that did not fit replaced an acknowledged write by a stamp without data](stamps-replace-an-acknowledged-write.md)
- [A node's start formatted a device that `join` would have refused](start-formats-a-foreign-device.md)
- [A start gave up a block of the write-ahead log that it could not read](start-gives-up-an-unreadable-block-of-the-log.md)
- [After two lost drives, status said to start nodes, although none was absent](status-asks-to-start-running-nodes.md)
- [Used bytes were too low while a replica caught up](used-bytes-of-a-replica-that-is-behind.md)
- [Status said "three copies", and maintenance was approved, although a write since its gateway's last heartbeat had two](status-is-a-heartbeat-behind.md)
- [A gateway that stopped cut a large reply short](stop-cuts-a-reply-short.md)
- [A kill or a clean stop during a rejoin left an intact drive unproven](stop-during-a-rejoin-leaves-a-drive-unproven.md)
- [A gateway that was started while its predecessor still stopped gave a VM `EIO`](stopping-gateway-gives-an-error.md)
- [A store that had deleted data under entries that were given up was trusted](store-deleted-data-in-an-abandoned-history.md)
- [A store outgrew its file system's largest file, and its node never started again](store-outgrows-the-largest-file.md)
- [A store that only recorded an epoch of an abandoned history passed for current](store-with-an-abandoned-epoch-passes-for-current.md)
- [A joining host with another cluster's event log stopped or erased the whole cluster](stranger-s-event-log-erases-the-cluster.md)
- [A client that took a disk after the hold did not always bar the idle VM on its host](successor-did-not-bar-the-idle-vm.md)
- [A connection that was to be hung up on waited for a stalled slot, and held up every other](superseded-connection-waits-for-a-stalled-slot.md)
- [A voter that was behind kept slow voters from ever electing a leader](survey-ends-every-election.md)
- [A suspended reader hung all of its VM's I/O](suspended-reader-hangs-the-vm.md)
- [A token whose making a forced quorum had given up could not be withdrawn](token-outlives-a-forced-quorum.md)
- [A torn write passes for a whole one, and a block reads as another guest's data](torn-write-passes-for-a-whole-one.md)
- [Two short reboots put a node out](two-short-reboots-move-data.md)
- [Two replicas that could not read a page of stamps need an operator, even if both pages come back](two-unreadable-table-pages-need-an-operator.md)
- [A gateway that logged an exclusion without checking made intact drives pass for old ones](unchecked-exclusion-distrusts-intact-drives.md)
- [An inspection destroyed the only good copy of a block, because nobody could confirm it](unconfirmed-last-copy-is-destroyed.md)
- [Undoing an orphan write restored another, which an exclusion had ruled out](undone-orphan-restores-an-excluded-one.md)
- [A gateway that never said hello could write a disk that was attached to another](unlisted-gateway-writes-after-attach.md)
- [Other data that a drive failed to read for a while changed a snapshot later](unreadable-copy-escapes-comparison.md)
- [A voter lost an unreadable event log if it crashed while setting the file aside](unreadable-event-log-is-lost-in-a-crash.md)
- [A table page that could not be read for a while was given up](unreadable-table-page-is-given-up.md)
- [A snapshot that was not yet reconciled could read two ways](unreconciled-snapshot-reads-two-ways.md)
- [A coalesce stalled in a full cluster while half of the reserve was gone](used-reserve-stalls-a-coalesce.md)
- [`paddock verify` waited for ever for the last requests of a scan](verify-waits-for-ever.md)
- [A vhost-user queue stopped for good when the hypervisor mapped its memory anew](vhost-queue-stopped-when-memory-was-remapped.md)
- [A vhost-user socket that was asked for during a shortage of descriptors never appeared](vhost-socket-never-appears.md)
- [A replaced vhost-user VM wrote again if QEMU had shut its socket](vhost-user-guest-shuts-its-socket.md)
- [A vhost-user write that its guest had given up by a reset landed after a snapshot or a destination's read](vhost-write-outlives-a-reset.md)
- [vhost-user-blk wrote zeroes to the disk when a hypervisor's memory was lost](vhost-wrote-zeroes-from-lost-memory.md)
- [A voter whose event log waited for space counted as voting](voter-without-space-counts-as-voting.md)
- [Voters at new addresses never rejoined](voters-at-new-addresses-never-rejoin.md)
- [`wait` succeeded just after a read of a lost block had failed](wait-passes-just-after-a-failed-read.md)
- [`paddock wait` could succeed, and status say "three copies", while a recent write had two](wait-passes-with-two-copies.md)
- [A coalesce that waits for an unreadable block keeps other hosts from new snapshots](waiting-coalesce-holds-up-new-snapshots.md)
- [An export that was waiting when a loss was accepted put zeroes into its backup](waiting-export-outlasts-an-accepted-loss.md)
- [Moves that wait for last good copies hold up other moves](waiting-moves-hold-up-others.md)
- [Overwrites that waited for a coalesce kept a snapshot from being taken](waiting-overwrites-starve-a-snapshot.md)
- [`--wait` reports success when the work has become impossible](waiting-reports-false-success.md)
- [A write that waited for a reconciliation landed on newer data](waiting-write-was-overtaken.md)
- [A wiped or corrupt voter took an old one's word](wiped-voter-believes-an-old-one.md)
- [The clock guard was off on ARM, and once its clock could not be read](clock-guard-fails-open.md)
- [New writes were acknowledged and dropped after old voters had undone an attachment](writes-lose-to-an-undone-attachment.md)
- [A voter that had missed a change of voters believed nobody](returning-voter-believes-nobody.md)
- [A voter that was wiped forgot the boot of a copy, and helped the original](wiped-voter-forgets-a-boot.md)
- [A worker dropped a job from a view that it had not seen](worker-drops-a-job.md)
- [After a clock had been wrong, a revocation revoked nothing, or no host could join](wrong-clock-defeats-revocation.md)
- [A node held up udev](a-node-holds-up-udev.md)
- [A dead gateway's disk was not called unclean](dead-gateway-s-disk-is-not-called-unclean.md)
- [`wait` hung on a rebooted node's reservation](wait-hangs-on-a-rebooted-node-s-reservation.md)
- [The runbook for drives that are set aside zeroed parts of other disks](set-aside-drives-are-given-up.md)
- [Two runbooks ended in a refusal on a node with several drives](no-new-data-folder-for-several-drives.md)
- [Points were stored with success, and could never be restored](large-group-s-points-cannot-be-restored.md)
- [The runners of a rehearsal's copy wrote to the original's stores](a-copy-s-runners-write-as-the-original.md)
- [An admin of the original turned to a rehearsal's copy](an-admin-turns-to-a-copy.md)
- [Guests waited on after a cut from the grantors had healed](slow-return-after-a-cut.md)

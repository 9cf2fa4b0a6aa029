# Changed tests

Each entry says which tests were changed after they failed, why, and whether they are as strict as before.

- [An absent replica's space](absent-replica-s-space.md)
- [Tests that changed with `accept-loss`](accepted-losses.md)
- [Tests that failed in the first full run on seats and the page store](after-the-first-full-run.md)
- [Orders that nothing enforced](assumed-orders.md)
- [The audit and the outside checker](audit.md)
- [Awaited hypervisors](awaited-hypervisors.md)
- [False states, ceilings and deleted volumes](false-states-and-ceilings.md)
- [Restores, long leases and Cinder's tokens](restores-leases-and-cinder.md)
- [Backups, snapshots and migration](backups-and-migration.md)
- [Tests that changed when backups began to go through pipes](backups-through-pipes.md)
- [A blackout that raced with a levelling](blackout-beside-a-stopped-replica.md)
- [A plain name beside an impostor](client-beside-an-impostor.md)
- [Clients and owners](clients-and-owners.md)
- [Coalescing in a full cluster](coalescing-in-a-full-cluster.md)
- [Tests that changed with commands and credentials](commands-and-credentials.md)
- [Credentials that are issued in place](credentials-in-place.md)
- [Tests of devices, the event log's file and the set-up of hosts](devices-and-hosts.md)
- [Diffs](diffs.md)
- [Tests that pinned the early purge, quick diffs and shared folders](trash-diffs-and-folders.md)
- [Tests that changed with floors](floors.md)
- [The names of the nightly job's objects](nightly-job-s-names.md)
- [Tests that changed when drives began to fail alone](drives-fail-alone.md)
- [Tests that changed with many drives](drives.md)
- [Emulated guests](emulated-guests.md)
- [Tests that changed with [excerpts](../excerpts.md)](excerpts.md)
- [Tests that changed when slots began to travel as patches](excerpts-at-each-epoch.md)
- [Fences and owners](fences-and-owners.md)
- [Tests that changed with the fill](fill.md)
- [Tests that changed with the rule for drives after a forced quorum](forced-quorums.md)
- [The seeded fuzzing of a coalesce](fuzzing-a-coalesce.md)
- [Changes that a forced quorum gives up](given-up-changes.md)
- [Guests and their queues](guests-and-their-queues.md)
- [The audit's hostile gateway](hostile-control-lane.md)
- [Interrupted copies](interrupted-copies.md)
- [The keeper](keeper.md)
- [Keys](keys.md)
- [Tests that changed with levelling](levelling.md)
- [Tests that changed with local coalesces and revisions](local-coalesces.md)
- [Tests that changed because `wait` fails with lost blocks](lost-blocks.md)
- [Tests that changed with grace periods and maintenance](maintenance.md)
- [Migrations and evictions](migrations-and-evictions.md)
- [The month waited for moves that its own reservation barred](month-s-reservation.md)
- [Stories whose mutants survived](mutants.md)
- [Tests changed with the rejoin rule for old drives](old-drives.md)
- [Other data in reconciled snapshots](other-data-in-snapshots.md)
- [A write that missed the snapshot's layer](overwritten-snapshot.md)
- [Tests on real drives that changed with the page store](page-store-on-drives.md)
- [Tests that changed with the page store](page-store.md)
- [Tests that changed with the probes of links](probes.md)
- [Proxies and tokens](proxies-and-tokens.md)
- [Platform tests that were wrong](platform-tests.md)
- [Two nodes on one address](two-nodes-on-one-address.md)
- [Tests whose names are gone](renamed-tests.md)
- [A review of the later changes](review-of-the-later-changes.md)
- [Readers and migrations](readers-and-migrations.md)
- [Reconciliation](reconciliation.md)
- [Clients over TCP and behind proxies](relayed-clients.md)
- [A story about returning drives that depended on chance](returning-drives.md)
- [A review of the tests that changed after `19ad37d0`](review-after-19ad37d0.md)
- [A review of the changes from 81323db2 to e61fb9a5](review-after-81323db2.md)
- [Review of the changed tests that had none at `a744c78a`, and of later ones](review-after-a744c78a.md)
- [Review of the tests that changed after `f77e60a8`](review-after-f77e60a8.md)
- [Tests that had been weakened or lost, and are back](restored-tests.md)
- [The audit judged each stall by the last round's replicas](replicas-of-a-stall.md)
- [The simulated operator gives up a node for a flattening](giving-up-a-node-for-a-flattening.md)
- [Revocations](revocations.md)
- [Resumed rolls and long writes](rolls-and-long-writes.md)
- [Tests that changed with seats](seats.md)
- [Syncs that are shared](shared-syncs.md)
- [The simulator](simulator.md)
- [A snapshot beside an absent zone](snapshot-beside-an-absent-zone.md)
- [Space](space.md)
- [Stand-ins](stand-ins.md)
- [Tests that changed with status, `force-quorum` and boots](status-and-forced-quorums.md)
- [Tests that changed with the store's keyed checksums](store.md)
- [Tests that changed with tags](tags.md)
- [Tests that were changed after they failed: third copies](third-copies.md)
- [Tests that changed with unreadable table pages and returning drives](unreadable-pages-and-returning-drives.md)
- [Vhost-user-blk and migration](vhost-and-migration.md)
- [Tests that changed when gateways began to vouch for drives](vouching.md)
- [Tests that changed with the errors for late stamps, and the end of starving by removals](late-stamps-and-quick-removals.md)
- [Tests that changed with the voter-recovery rule](voters.md)
- [Two audit scenarios that changed after their first failure](waves.md)
- [Tests that changed when the drives began to decide who goes first](who-goes-first.md)
- [A long discard in a full cluster](long-discard-in-a-full-cluster.md)
- [Moves after a node's second drive has gone](moves-after-a-second-drive.md)
- [Tests that changed with the epoch barrier, and with the record of attachments](epoch-barrier.md)
- [Blocked interrupts, and formatting](blocked-interrupts.md)
- [A removal beside a program that fills the file system](removal-beside-a-filling-program.md)
- [Tests in which a replaced guest's end allowed a migration](saved-guests.md)
- [The audit's clients disconnect, and its migrations name their source](audit-says-goodbye.md)
- [Tests that changed with the address rule](address-rule.md)
- [Tests that changed when drives began to be set aside](drives-set-aside.md)
- [Tests that changed with format 4](format-4.md)
- [Tests that changed when given-up drives began to stay out](given-up-drives.md)
- [Late repeats](late-repeats.md)
- [Tests that changed with the five rules](one-writer.md)
- [Tests of keys that now expect a failure](open-bugs-of-keys.md)
- [Quotas](quotas.md)
- [A promotion's claim comes first](promotion-claims-first.md)
- [Tests that changed with the readmission of programs](readmission.md)
- [The scripts' tests now run against `paddock backup`](scripts-become-paddock-backup.md)
- [Tests that changed with a second node's word, and with signed requests](second-node-s-word.md)
- [Tests that changed with signed watermarks](signed-watermarks.md)
- [A test of the NBD listener has moved](socket-file.md)
- [vhost-user-blk under QEMU 7.2, and saved VMs](vhost-under-two-qemus.md)
- [Zones of virtual machines](virtual-machines.md)
- [Tests that changed with the rules for voters and other histories](voters-and-histories.md)
- [The watchdog's test hangs its worker in another way](watchdog-without-a-full-log.md)
- [The check of ownership and lost changes](lost-changes.md)
- [The tests of old data restore their backups at a node's gateway](old-backups-come-back-private.md)
- [A review of the tests that changed with vhost-user-blk's saves, Cinder's instances, `top` and the links' window](review-of-hosts-tests.md)
- [The CSI tests list their own program](csi-tests-are-listed.md)
- [The fuzzer draws no reserved event](fuzzing-reserved-events.md)
- [Tests that changed because each point has a receipt](backups-with-receipts.md)
- [Tests that changed with every disk's figures](disk-figures.md)
- [Tests that changed because drives are encrypted](encrypted-drives.md)
- [A copy at a former contact](former-contacts.md)
- [Changed tests: the gateway's watchdog, and the keeper's listeners](gateway-s-watchdog-and-listeners.md)
- [Tests that changed with the grantors](grantors.md)
- [Tests that changed because a commit has page parity](page-parity.md)
- [A story that changed when reads were cut into pieces](reads-in-pieces.md)
- [Tests that let `qemu-io` stand for a guest](tokens-of-saved-guests.md)
- [Changed tests: stand-ins for every absence](unplanned-stand-ins.md)
- [Changed tests: vouching for stalled slots](vouching-for-stalled-slots.md)
- [Changed check: the fuzzer's gateway may report signed watermarks](fuzzed-late-watermarks.md)
- [Changed check: a hung replica beside a seat that was given up](hung-replica-beside-a-given-up-seat.md)
- [Tests that were changed after they failed: a late report, and a third drive](late-reports-and-a-third-drive.md)
- [The month's false alarm raised no alarm](month-s-false-alarm.md)
- [Changed tests: four mutants of levellings that survived](mutants-of-levellings.md)
- [Three mutants that survived](three-mutants-that-survived.md)
- [Tests that were changed when a guest with wrong memory was kept from running](a-refused-guest-is-held.md)
- [Full stand-ins](full-stand-ins.md)
- [Tests that changed when carriers began to take small requests](gateway-path.md)
- [A node that is being removed](node-that-is-being-removed.md)
- [Tests that were changed when Proxmox's VMs got tokens](proxmox-tokens.md)
- [Five stories that counted on a hastened heartbeat](revert-checks.md)
- [A review of the tests that changed after 6ed6efde, and that no entry lists](review-after-6ed6efde.md)
- [A succession within one session](succession-in-one-session.md)
- [Tests that failed now and then, by faults of their own](two-races.md)
- [Three tests that were written and replaced while the large cluster was tuned](renamed-beside-the-runs-at-full-size.md)
- [The test of the steps for separate hosts follows the new steps](steps-for-separate-hosts.md)
- [Outranked writes](outranked-writes.md)
- [A review of the tests that changed from 72b8e10f to a5422b00](review-after-72b8e10f.md)
- [Tests that changed with learned addresses](learned-addresses.md)
- [Tests that changed with unseen writers, whole take-overs and paused migrations](unseen-writers-and-take-overs.md)
- [Changed checks: four mistakes that failed ten of 20,000 seeds](mistakes-of-the-healing-trials.md)
- [Three stories of grantors that now run in format 4](pledges.md)
- [Tests that changed with the cures of the backups' store and groups](backups-name-their-newest-point.md)
- [Tests that the emptying rule has changed](emptying-rule.md)
- [Tests that expected the rise to end at format 4](format-5.md)
- [Tests that open a marked disk, and an import under its own name](marked-disks.md)
- [The test of a part that outgrows a message](parts-in-pieces.md)
- [A fuzzed gateway finishes a clone of its own disk](fuzzing-a-waiting-clone.md)
- [Tests that changed with the parity of backups](backups-have-parity.md)
- [A packet that outlasted a blackout](packet-outlasts-a-blackout.md)
- [Two slow hosts followed the log by chance](slow-hosts-by-chance.md)
- [Tests that changed when mirrors got records](mirrors-have-records.md)
- [An admin at a retired address](admin-at-a-retired-address.md)
- [A keeper without systemd](keeper-without-systemd.md)
- [The catch-up of scattered writes](scattered-catch-up.md)
- [A stand-in that owes an offer](stand-in-that-owes-an-offer.md)
- [Zones of virtual machines](zones-of-virtual-machines.md)
- [A clone during a night of snapshots](clone-during-a-night.md)
- [A review of the tests that changed from 5afeaddb to 917b891c](review-after-5afeaddb.md)
- [A benchmark's host with a node and a gateway](a-host-with-a-node-and-a-gateway.md)
- [A head start for excerpts](excerpts-head-start.md)
- [Three more mutants that survived](mutants-behind-new-guards.md)

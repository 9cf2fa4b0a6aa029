# The journal

One entry for each key decision, written when it was made: the problem, the options with their figures, and the wrong
guesses. An entry tells how things stood then. [The design](../docs/design.md) tells how they stand now.
If a later decision has replaced all or part of an entry, its first line says so. The table marks the entries that are wholly superseded. Older entries use [older words](vocabulary.md#reading-the-older-journal-files).
The code, these entries and the reviews that they mention are the work of language models. An independent review is by one that had not written the change.

| Entry | The question |
| --- | --- |
| **Keeping data** | |
| [Replication](replication.md) | How do three copies stay right with no primary? |
| [A full cluster](full-cluster.md) | How does a read get by with no space? |
| [Counting space](counting-space.md) | What took space without being counted, and how does a node outlive `ENOSPC`? |
| [The overflow area](overflow-area.md) | How does a node start and delete while another program takes every free block? *Superseded.* |
| [Remaining limits](remaining-limits.md) | Which limits on hostile gateways and full file systems were defects, and why do the others remain? |
| [Seats](seats.md) | What does a drive count for after it has lost data, lost power or been given up? |
| [The fill](fill.md) | How does a drive with an old copy return, without bringing an orphan write or losing a last good copy? |
| [Attacks on seats](attacks-on-seats.md) | Where did seats, fills and levellings break under review and staged faults, and what held? |
| [Attacks on commits, queues and verdicts](attacks-on-commits-queues-and-verdicts.md) | Do delayed seals, shared syncs, queues or verdicts on links cost data or copies? |
| [Attacks on the last tuning](attacks-on-the-last-tuning.md) | Do the arena, paired writes, early flushes or the faster tables cost data? |
| [Coalescing](coalescing.md) | How is a snapshot removed without data on the network, and without waiting for any drive? |
| [Revisions](revisions.md) | How does a change of one disk concern only that disk? |
| [A night](night.md) | What does it cost to snapshot 200,000 disks? |
| [Transfers take turns](transfers-take-turns.md) | Which of a night's reconciliations goes first, and how does a node learn that a reader waits? |
| [The cost of events](cost-of-events.md) | How do we know that no event visits all disks, and how are a quota's totals kept? |
| [The merge](merge.md) | How does a node copy only what it missed? |
| [The field's own words](vocabulary.md) | Why were things renamed, and what do the older files' words mean now? |
| [The group layer](group-layer.md) | Who orders events, and when may a seat that restarted vote? |
| [Witnesses](witnesses.md) | How can one seat be sure of another's disk, and what if it is wrong? *Superseded.* |
| [Voter recovery](voter-recovery.md) | When may a restarted voter vote, if no clock and no closed link can be believed? |
| [The clock guard](clock-guard.md) | How does a node notice that its virtual machine was reverted with its memory? |
| [Admins without a quorum](admins-without-a-quorum.md) | Whom may a node answer while it cannot know who was revoked? |
| [The learner](learner.md) | How does a gateway follow the log without Raft, and how is raft-rs kept in one place? |
| [Excerpts](excerpts.md) | How does a gateway hold only its own disks, and stay as safe as with all? |
| [Excerpts at each epoch](excerpts-at-each-epoch.md) | How does a voter bring 125 gateways to a new epoch while their guests wait? |
| [A boot storm](boot-storm.md) | Why did the log stop for good when a thousand hosts opened their disks at once? |
| [A second look at excerpts](second-look-at-excerpts.md) | Where do excerpts, and other new rules, go wrong? |
| [Old drives](old-drives.md) | When should a read wait for a drive that cannot be checked? *Superseded.* |
| [Membership](membership.md) | Where is the planning done, so that applying an event stays cheap? |
| [Placement](placement.md) | Which three nodes get a slot? |
| [Many drives](many-drives.md) | How does the cluster know drives, and which drive gets a slot? |
| [The store](store.md) | How are blocks laid out, against power loss and rot? *Superseded.* |
| [The page store](page-store.md) | How does a block take one page, be written once, and survive the loss of a leaf? |
| [The page store's log](page-store-log.md) | How does a commit with one page of data and one frame survive power cuts and rot? |
| [Tuning the page store](page-store-speed.md) | What brings a write near the bare device's cost, and why is there no homing? |
| [Its second tuning](page-store-second-tuning.md) | How does a write anywhere on a large drive read its leaf only once? |
| [The page store's start](page-store-start.md) | How does a full 15 TB drive start in ten seconds, and in little memory? |
| [The peak of many drives](peak-of-many-drives.md) | What keeps eight drives from five times the rate of one? |
| [A thread for each drive](a-thread-for-each-drive.md) | How does a drive fail alone, and how is it found after a reboot? |
| [A node's data path](node-data-path.md) | When does a drive's thread poll, and when do writes share a flush? |
| [Keyed checksums](keyed-checksums.md) | What keeps a guest or a gateway from choosing bytes that a node will trust? |
| [Marks](marks.md) | What becomes of a block with no good copy, and of the data before it? |
| [One check](one-check.md) | How are a crashed disk and a new snapshot settled, also while a replica is away? |
| [Floors](floors.md) | How does a gateway keep from reading less than it has written? |
| [A drive's longest turns](a-drive-s-longest-turns.md) | What keeps a drive with 260,000 slots answering while another node stops or rejoins? |
| [Many open disks](many-open-disks.md) | What keeps the turns of drives and gateways short after a rejoin, and when thousands of disks close? |
| [Vouching](vouching.md) | Who can verify a drive that no other drive can? |
| [Tags](tags.md) | How does a version name its data, so that replicas agree without comparing it? |
| [The store's interface](store-interface.md) | How can another engine be put behind the replica, and what must it pass? |
| [A log, or extents](log-or-extents.md) | Would a log-structured store be better? *Superseded.* |
| [Notes and pace](notes.md) | Must a small write cost a table page, and a commit wait behind a checkpoint? *Superseded.* |
| [Shadows](shadows.md) | Must a large overwrite be written twice? *Superseded.* |
| [Stalls on a disk](disk-stalls.md) | When a guest waits for over 100 ms, is it the store or the device? |
| [The catalogue](catalogue.md) | How can disks be renamed, removed under their clones, restored, and snapshotted together? |
| [The Cinder driver](cinder.md) | How do OpenStack's attachments and images map onto tokens? |
| [Snapshots](snapshots.md) | How do snapshots, clones and migration avoid new ways to lose a write? |
| [Backups through pipes](backup-streams.md) | How does a diff know its base without reading it, and who undoes a killed restore? |
| [Object maps](object-maps.md) | How do discards, block status and clones of clones skip what is unwritten? |
| [Sealed layers](sealed-layers.md) | How is a snapshot kept from the hypervisor that wrote it? |
| [A node is whoever answers at its recorded address](address-rule.md) | How does a node tell another from a copy of it? |
| [The contacts choose the history](learned-addresses.md) | When may a host use an address that it has learned? |
| [Drives that were given up, and disks that may have lost data](given-up-drives.md) | What happens to a drive that was given up, and how does a disk say that it may have lost data? |
| [Signed watermarks](signed-watermarks.md) | How is it noticed that two drives went back after their gateway has gone? |
| [Lost changes](lost-changes.md) | When does a forced quorum end every attachment? |
| [Encryption at rest](encryption-at-rest.md) | How are drives encrypted, with no operator at a cold start? |
| [One durable write for a commit](one-write-for-a-commit.md) | How does a commit need only one durable write? |
| [An old epoch for a whole cut](an-old-epoch-for-a-whole-cut.md) | Can a quorum that serves the last epoch for a whole cut give a wrong answer? |
| **Serving guests** | |
| [The transport](transport.md) | How do processes talk, and on which threads? |
| [Data threads](data-threads.md) | How does a node use more than one core? *Superseded.* |
| [io_uring for sockets](io-uring-sockets.md) | Do fewer system calls make it faster? |
| [One-replica reads](one-replica-reads.md) | Why does a read ask two holders? |
| [Tuning](tuning.md) | What did the allocator, the cipher and the compiler gain? |
| [Wake-ups](wake-ups.md) | When does it pay to poll, or to wait for a fuller batch? |
| [A gateway's threads](gateway-threads.md) | How does a gateway use one core when it can, and several for one disk when it must? |
| [Awkward requests](awkward-requests.md) | What do sectors, misaligned writes and clones cost? |
| [The cost of an operation](cost-of-an-operation.md) | What do the build, batches, allocators and more polling change? |
| [The NBD server](nbd-server.md) | How does a guest's request reach the gateway? |
| [vhost-user-blk](vhost-user.md) | What does shared memory save over a socket? |
| [The NVMe/TCP target](nvme-target.md) | How does a host get a block device? |
| [The CSI driver](csi.md) | How does Kubernetes use disks, and fence a dead node? |
| [The Proxmox plugin](proxmox.md) | How do Proxmox's VMs and containers use disks? |
| [The keeper](keeper.md) | How does a migrating guest keep its reads when its gateway ends, and run on without a quorum? |
| [The client library](client-library.md) | Where is the boundary between a front end and the workers that serve disks? |
| [Fairness](fairness.md) | How does a quiet disk fare beside a busy one? |
| [Hostile guests](hostile-guests.md) | What can one VM do to its neighbours, and to its own limits? |
| [The slowest requests](slowest-requests.md) | What makes the tail, in a reboot wave and outside one? |
| [Who goes first](who-goes-first.md) | How do busy disks on any host, and background work, give way at a drive? |
| [Pacing recovery](pacing.md) | How can recovery use whatever guests leave? |
| [Resyncs on slow drives](resyncs-on-slow-drives.md) | Why did a catch-up crawl beside idle drives, and how much may it take of them? |
| [The pace of catching up](catching-up.md) | How fast may a returning node copy, and what went round its pace? |
| [Join storms](join-storms.md) | Was the wave worse than before, and what do guests feel when twenty nodes join? |
| [Scale](scale.md) | What broke at 600 nodes and 40,000 disks? |
| [Six hundred nodes](six-hundred-nodes.md) | What broke at that size after the rebuild of replication, the store and drives? |
| [Stalls at scale](stalls-at-scale.md) | Why did a wave stall for half a second at 600 nodes, and a catch-up take 41 s? |
| [A window for the links](link-window.md) | How is a light guest kept from waiting behind its neighbours' streams? |
| [One writer](one-writer.md) | Who may use a disk, in five rules? |
| [Answering a virtqueue out of order](answers-out-of-order.md) | How does a virtqueue answer out of order, and still survive a restart? |
| [Bounded dials](bounded-dials.md) | How is a storm of connections kept from collapsing a cold start? |
| [What a wave costs every node](cost-of-a-wave.md) | What does a wave cost every node, and how does it make fewer epochs? |
| [A gateway's sockets outlive its process](gateway-succession.md) | How do a gateway's connections outlive its process? |
| [Grantors](grantors.md) | How do guests outlast the voters? |
| [Pledges](pledges.md) | What ends the leases of an old epoch when most grantors are cut off, and what does that cost? |
| [False alarms](false-alarms.md) | What do guests wait for when nodes of several zones are cut off from the grantors? |
| [Heartbeats on demand](heartbeats-on-demand.md) | How is a guest's first request kept from waiting for a heartbeat? |
| [A shorter path for the usual request](short-path.md) | What did each attempt at a cheaper request gain? |
| [Stand-ins for every absence](unplanned-stand-ins.md) | When does silence bring stand-ins? |
| [Scattered blocks, and long free runs](scattered-blocks-and-free-runs.md) | How does a store keep long free runs, and put scattered data in order? |
| [A drive's turn](a-drives-turn.md) | Where does a drive's thread spend a request's time, and why were earlier figures for writes at 48 drives too high? |
| [The gateway's path](gateway-path.md) | Where does a request's time go in the gateway, and what did each shortening gain? |
| [Revert checks](revert-checks.md) | How is a new link served without a whole heartbeat to every listener? |
| [Where the time goes](where-the-time-goes.md) | Where does the time go among 1,000 nodes of 12 drives, and what stands in the way of 100 ms? |
| [A wave under overload](wave-under-overload.md) | Why did a wave overload a shared machine, and what does each cure gain? |
| **Operating** | |
| [The admin API](admin-api.md) | How does a command get a true answer from a half-dead cluster? |
| [Credentials](security.md) | How does a process prove who it is? |
| [Projects](projects.md) | How is a credential kept to reading, or to some disks? |
| [Used bytes](used-bytes.md) | How is a disk's data counted, when it lies on many drives? |
| [The audit log](audit-log.md) | How does every node come by the same record of commands? |
| [Exclusions](exclusions.md) | How did reads do without an absent replica before levelling? *Superseded.* |
| [Levelling](levelling.md) | How does a slot do without an absent drive, and give it its seat back? |
| [Culprits](culprits.md) | How are broken links and slow drives found, if they pass heartbeats? |
| [Whole copies](whole-copies.md) | How does a cluster go on when hosts never return from a blackout? |
| [Stand-ins](stand-ins.md) | How does a planned wave keep three copies of new writes, and outlast one more failure? |
| [A wave's stalls](wave-stalls.md) | Why did a wave with stand-ins stall guests longer than one without? |
| [Attacking stand-ins and many drives](attacking-waves-and-drives.md) | What broke when both met mixed faults on real processes? |
| [The model](model.md) | How are the replication rules checked apart from their code? |
| [A model of mirrors](mirror-model.md) | Which protocol do the two sites follow, and what has the search found in it and in the old one? |
| [Hostile gateways](hostile-gateways.md) | What can one hypervisor's credential do to the rest of the cluster? |
| [Attaching](attaching.md) | How is a disk kept from the hosts that it is not for? |
| [Ownership](ownership.md) | How does a disk stay with a guest that outlives its gateway? *Superseded.* |
| [Keys](keys.md) | How does a disk know its client, when NBD does not say who that is? |
| [Attacks on keys](attacks-on-keys.md) | Do keys, tokens and the keeper hold on real processes? |
| [Installing](installing.md) | What does a real systemd need? |
| [The upgrade from format 1](upgrade-from-format-1.md) | How does a stopped cluster get new stores and one new state? |
| [Second attempts at the upgrade](upgrade-second-attempts.md) | What if a node dies between the upgrade's steps, or is restored after them? |
| [Upgrades](upgrades.md) | How do two releases run side by side? |
| [Format 3](format-3.md) | How does the state grow while two releases run side by side? |
| [The web page](web-page.md) | How does any node show the whole cluster? |
| [The admin crates](admin-and-tools.md) | Why is the API four crates, and why are the benchmarks not shipped? |
| [Format 4](format-4.md) | How does the state grow without tricks, and how do old rules end? |
| [Format 5](format-5.md) | Which cures wait for the rise, and how do they keep out of each other's way? |
| [The store is not a local disk](the-store-is-not-a-local-disk.md) | What may a backup conclude from a listing, a 404 or silence? |
| [The emptying rule](emptying-rule.md) | When may a removal or a conversion give a store up? |
| [Scheduled backups](scheduled-backups.md) | How do backups run by themselves, with nothing shared, locked or overwritten? |
| [What a node costs at rest](cost-at-rest.md) | What does a node cost at rest, and where did a cold start's memory go? |
| [Every disk's figures](disk-figures.md) | How does every disk's figure reach whoever asks? |
| [Long lists](long-lists.md) | Why does a list of all disks take seconds? |
| [The support bundle](support-bundle.md) | What goes into a support bundle? |
| [Pools](pools.md) | How are fast and slow nodes kept apart, and what does a second pool cost? |
| [Handing a group over](handing-a-group-over.md) | How does only one site open a demoted group, through a store whose listings may be old? |
| [Mirrors](mirrors.md) | How does a second site follow and take over, and why is the runners' routine not audited? |
| [Moving in](moving-in.md) | How does a disk come over from Ceph or any other storage, with little downtime? |
| [A disk's last day](a-disk-s-last-day.md) | Where is a disk's last day kept, so that its page can say why it was slow? |
| **Checking** | |
| [The checks of format 3](checks-of-format-3.md) | What did the audit, the outside check and fresh seeds show after its first fixes? |
| [Bugs](bugs/README.md) | How did each show, what caused it, and which test shows it? |
| [Changed promises](changed-promises.md) | Which entries of the list of promises have changed, and are they as strong? |
| [Changed tests](changed-tests/README.md) | Which tests were changed after they failed, and are they as strict? |
| [The cost of the fixes](cost-of-the-fixes.md) | What did sealing each commit, and the new checks of reads, cost? |
| [The checks of the promises](promise-checks.md) | Which promises held against real processes, at which commit? |
| [Checked proofs](checked-proofs.md) | Which open losses and wrong answers have a proof or an attempt that covers them? |
| [Contradictions](contradictions.md) | Where did the documents disagree, and what do they say now? |
| [The simulator](simulator.md) | What did it find, and where was it wrong? |
| [Guests that reconnect](reconnecting-guests.md) | Why did a million seeds miss that a reconnecting guest could overwrite its successor? |
| [Seeds that nobody had run](fresh-seeds.md) | Was the simulator clean, or only used up? |
| [The long checks before format 2](long-checks.md) | What did all mutants and many fresh seeds find? |
| [The mutants that survived](mutants.md) | Do the stories still catch the broken code that they were written for? |
| [The simulator's earlier samples](earlier-samples.md) | How many seeds failed at each earlier commit? *Superseded.* |
| [Stalls after the faults had stopped](stalls-after-faults.md) | Why did some fresh seeds never finish? |
| [Seeds on which the simulator was wrong](wrong-checks.md) | Which checks failed a sound cluster, and what replaced them? |
| [One wiring for the daemon and the simulator](process-core.md) | Where do the rules that span several cores live, so that the simulator reaches them? |
| [One format](one-format.md) | How is the gate between formats tested while there is only one? *Superseded.* |
| [Test tiers](test-tiers.md) | Which tests are quick, and how do all of them share the cores? |
| [Fuzzing](fuzzing.md) | How do made-up messages get past the first check, and what did they find? |
| [The audit's guests reconnect](audit-reconnection.md) | Why did the audit miss a fenced host that came back? |
| [What a request waits for](slow-requests.md) | How does a request that hangs explain itself, at no cost to the others? |
| [Waits beside a hung replica](hung-replica-trials.md) | Why did I/O wait although two replicas were running? |
| [Probing the catalogue](probing-the-catalogue.md) | What broke between clones, the trash, revisions, backups and projects? |
| [The soak](soak.md) | What counts as a leak, and how is an hour of answers judged? |
| [The dev cluster](dev-cluster.md) | How does a cluster run on one machine, with no supervisor? |
| [Measuring](measuring.md) | How is a figure made that can be trusted? |
| [Where the time goes with open disks](time-with-open-disks.md) | What do guests wait for on slow drives, and how much of a stall among many hosts is Paddock's? |
| [Runs on slow drives](runs-on-slow-drives.md) | What did each single run with slow drives or open disks measure? |
| [Slow drives and open disks](slow-drives.md) | How do the benchmarks get drives that take time, and a VM on every disk? |
| [The baseline](baseline.md) | How fast was the first whole version, and what has changed since? *Superseded.* |
| [Runs of the new features](runs-of-new-features.md) | Which goals do stand-ins, many drives, NVMe/TCP, nights and backups meet on an idle machine? |
| [CI's stages, side by side](ci-in-parallel.md) | Where did CI's time go, and how was it cut with no test lost? |
| [The gateway's crates](gateway-crates.md) | How is the gateway divided, so that the hot path knows no keys? |
| [The parts of the state](parts-of-the-state.md) | Which part owns which table, and what does a new command touch? |
| [The checks of format 5](checks-of-format-5.md) | What did testers and outside checks show after its first cures? |
| [The outside checks of format 4](checks-of-format-4.md) | What did outside checks find on format 4? |
| [What format 4's cures cost the data path](cost-of-format-4.md) | What did the cures of format 4 cost the data path and the stalls? |
| [Constants that depend on the cluster's size](constants-of-size.md) | Which constants depend on the cluster's size, and how does a small one test them? |
| [The outside checks of grantors, stand-ins, successions and encryption](checks-of-grantors-and-stand-ins.md) | What did outside checks find with grantors, stand-ins and encryption? |
| [The outside checks of pools and the shorter paths](checks-of-pools-and-shorter-paths.md) | What did outside checks find with pools, kept sessions, revert checks and the shorter paths? |
| [Following the manual word for word](following-the-manual.md) | Do the guides work as written, from the package, from `cargo install` and through an upgrade? |
| [The outside checks before release 0.4.0](checks-before-release-0-4.md) | What did outside checks find with vhost-user-blk, successions, backups and mirrors? |
| [Earlier bugs, upgrades and commands before release 0.4.0](old-bugs-upgrades-and-commands.md) | Do the earlier bugs stay fixed, do formats 1 to 3 upgrade, and do the commands of 0.3.0 still work? |
| [Attacks on the shorter paths](attacks-on-shorter-paths.md) | What did a second reader find in revert checks, the successor's session, TLS records and reads in pieces? |
| [Attacks on mirrors and pools](attacks-on-mirrors-and-pools.md) | What did an operator's slips and random runs do to mirrors, pools, Ceph's diffs and a disk's page? |
| [Attacks on mirrors through S3](attacks-on-mirrors-through-s3.md) | What did random moves through a real S3 server, 600 disks and misbehaving NBD servers show? |
| [Attacks on virtqueues, records and the voting pool](attacks-on-virtqueues-records-and-voters.md) | Do odd chains, migrations, forged TLS records or a hand-over of the vote give a wrong answer, and do the real platforms still work? |
| [Attacks on the last changes before 0.4.0](attacks-on-the-last-changes.md) | Can an outranked write stop a sound gateway, a source's token lock a VM out, or a wave begin too early? |
| **Moved out of the manual** | |
| [The rules in detail](rules-in-detail.md) | Which cases, bounds and terms does the design leave out? *Superseded.* |
| [Behaviour in detail](behaviour-in-detail.md) | Which rare cases do the guides leave out? *Superseded.* |
| [The changes before format 1](changes-before-format-1.md) | What did the changelog say before commit d397aac3? |
| [The simulator in detail](simulator-in-detail.md) | Which features, aims and trials does it have? *Superseded.* |
| [Runs of the wave](runs-of-the-wave.md), and [earlier ones](earlier-runs-of-the-wave.md) | What did guests see while a zone was away? *Superseded.* |
| [Runs for speed](runs-for-speed.md) | How did the extent engine compare with Ceph? *Superseded.* |
| [Separate machines](separate-machines.md) | What do real losses of power, and a real network, show? |
| [Runs of the release](runs-of-the-release.md) | Which goals does 0.4.0 meet on a quiet machine? |
| [The earlier benchmarks](earlier-benchmarks.md) | What did every benchmark give before those runs? *Superseded.* |
| [Runs at scale](runs-at-scale.md) | How did 600 nodes fare, on one machine and on 120? *Superseded.* |
| [Earlier audits](earlier-audits.md) | What did each run of the audit find? *Superseded.* |
| [Security in detail](security-in-detail.md) | What bounds a hostile gateway, and how does a revocation spread? *Superseded.* |
| [What credentials can still do](powers-of-credentials.md) | Which powers of a limited or stolen credential break no promise, and which are open? |
| [The promises in detail](promises-in-detail.md) | Exactly where do the promises about full and old drives end? *Superseded.* |
| [Clients, drivers and the store](leads-about-clients-and-drivers.md) | What became of the leads that the tests of 0.2.0 left? |
| [Voters, eras and upgrades](leads-about-voters.md) | What became of the open leads about the event log? |
| [A mark that keeps new clients out](binding-marks.md) | Who may open a disk that may have lost data, and how do its copies carry that mark? |
| [Waits](waits.md) | Where does Paddock wait by design, and which test shows each case? |

Superseded by [the rules' fine points](../docs/rules.md). This text is from before grantors, stand-ins for every absence, and commits with parity.

# The rules in detail

[The design](../docs/design.md) had grown to nearly 10,000 words, since each fix added its case, and a newcomer could no longer follow it. It now gives each rule, its reason and an example.
These are the cases, bounds and constants that it leaves out, as they stood when it was cut. Read the design first.

### Nodes and drives

A node is one member, with one address, lease and vote. Each of its drives has its own store, replica, watermark and rejoin, and is in one of the same four states.
A drive's id is its node and a number, as in `n2/3`, so a replacement is the same drive with another store. A node's drives arrive and leave with it, and it is `CatchingUp` while any of them is.

A running node also reports a drive that fails a write, hangs for a lease or is missing. That drive is `Away`, and its *outage* has its own grace period: two leases after errors, and five after a hang.
A missing drive gets the node's grace period. So does every drive while most of the node's are away, since the cause is then likely a cable or a controller.

## Ordering events

Up to eight nodes are *voters*, which run Raft. The cluster chooses and replaces them itself: 8, 6, 5, 4 or 3, in that order of preference, and so that a majority is left without any one zone. All other nodes and all gateways are *learners*.
The first node, the *founder*, adds two voters in one step, so there are never exactly two, and no disk can be created until it has done so.
After that the voters change one at a time, and their number does not fall below three.

A program can neither decode nor skip a kind of event that it does not know. So the cluster has a *format* number, and the
voters keep events of a later format out of the log. The number rises once every process that follows the log understands the next format.

### The in-order-log rule

A revoked node can forge entries for a process that has missed the revocation. So no message takes its receiver beyond an entry that may revoke a node, and no snapshot may revoke its own sender.
Each message names the revocations of nodes that precede its entries, and a process takes the entries only if it has applied the same ones at the same positions. So nothing that a node
[forges to follow its revocation](bugs/revoked-node-lies-to-a-voter-that-is-behind.md) is fetched by a process that has applied that.

### The excerpt rule

A standalone gateway holds only an *excerpt* of the state: the members, the disks that its host uses or its clients ask for, and the disks under those clones. Any node can supply it, even without a quorum.
The gateway installs only a whole excerpt of one position, and never an older one. It decides nothing about a name until its excerpt covers that name, since a revoked key would otherwise look like a new one.

### The lease rule

A node sends heartbeats to the voters from a thread that does nothing else, but not while all its drives hang. It serves
only as long as a majority of the voters has answered recently, which is its *lease*, and it has installed the epoch that they named.
A node is reported gone when it says goodbye, or when a majority of the voters has missed it for longer than a lease. Just after the voters have
changed, that majority must overlap every majority of the former voters. The voters count only the process that last rejoined and the one after it, so a node
whose processes keep dying before they rejoin is gone too. The lease only limits how long a node that is cut off goes on answering.
No data depends on that timing.

A voter that has reported a node silent renews the node's lease only once every voter has heard the report withdrawn, or after half a lease.
Otherwise the leader could add up the reports of voters that had missed the node at different times. A node whose lease has already run out does not wait for that.

A node sends eight heartbeats in each lease. In a cluster of over 400 processes, a learner leaves some of them out for as long as they are answered.

### The voter-recovery rule

Raft assumes that a voter never forgets a vote or an acknowledged entry. But the drive of a voter that restarts could be empty, damaged or an old copy.
A voter's *claim* is the last entry that it may have acknowledged. Every frame of its log file repeats the claim, so it outlives damage to earlier frames.
A voter *owes* entries if its log is short of its claim, or if it has no claim. Only an old drive claims too little. The rule allows for one old drive at a time,
beside any number of voters that owe. A restarted voter only follows the log, until one of these shows that it may vote:

- **Its own proposal commits.** The other voters commit a proposal that it made after starting, and it installs that entry. They had a majority without it.
  A member with no claim, or with a later credential, may be a new host, so it first revokes the older credentials of its name. That majority then refuses the former host.
- **Enough voters answer.** Nobody leads, it owes nothing, and it hears so many voters that owe nothing that one of them is in every majority. If its own drive is the old one,
  theirs are not. It asks them twice. Before their second answer they move to a term above all those that they named, which deposes any leader that still counts on a
  forgotten acknowledgement. The restarted voter then votes only above that term, and only for a log as new as their newest.
  If one of those logs ends in a change of voters, it must hear enough of the new voters too.
- **It has its note.** A voter that has caught up copies its term, its claim, its boot and the boots that it knows of to [its host's memory](../docs/operating.md#notes-in-memory) after each write, before it answers.
  No drive can take that back, so after a crash of the process it votes as soon as it owes nothing. `paddock init` writes the founder's first note.

Failing all of these, the voter waits, and `paddock status` names `paddock force-quorum`, with which an operator can override the rule. A forced voter still votes only for
the newest log that it has heard of, and the command applies only to the processes that the operator saw. No clock and no closed link enters the rule. [The journal](voter-recovery.md) has the argument, and what the rule costs.

A forced quorum may give up entries under which stores were written. So it begins a new *era*: a forced voter moves to a term with higher top bits, and the first entry of such a term
fences every disk, calls every move off, and makes every drive unverified. Generations and ids carry their era in their top bits, so whatever is written afterwards outranks all that was given up. Every node then rejoins.

A store records the last installed entry before it acts on a change that a forced quorum must not undo in silence: a rejoin, the deletion of a slot or a layer, a write after a snapshot, its removal, a roll-back or a growth, its part in a fill, and an answer that rules out the orphan writes of a drive that was [levelled away](../docs/design.md#the-levelling-rule) or has handed its seat over.
A drive that has recorded an entry which the log has not had is [behind](../docs/design.md#the-rejoin-rule). A forced voter also skips the era that its store has recorded. If an era is used twice all the same, the stores of its other use are refused, since their stamps could win.

A process without a note cannot know that the node's last process has ended: its drive may be a copy, or its host a replacement. So it begins a new *boot*, with a higher number,
and votes only once every majority has a voter that ignores the node's earlier boots. The log records the boot before the proposal that lets it vote. Without a leader, the voters that answer its survey
write it to their files, and name it in each of their Raft messages and replies to surveys until the log has it, and a leader logs it before any other event. A candidate or leader that learns of it no longer counts the earlier boot, and a process that is ignored recovers again, after a growing delay if that keeps happening.
What a voter only hears from another it neither saves nor passes on, and forgets at the next revocation. The exception is what a majority's replies to its own survey name, since its drive may have lost that. No voter helps a candidate that lacks a revocation which it has applied itself.
Heartbeats and their replies name boots too, so an earlier boot grants no lease and reports nobody silent. A boot includes the credential's serial, so this also covers a forced newcomer, which votes before it can revoke its predecessor.

An operator can be wrong. So every message says where its sender's log ends. If two divergent histories ever meet, nothing passes between them, and the side without a quorum stops.

### The command rule

- if its caller has been revoked;
- if the outcome of any command after that position has been forgotten, since it might be one of those. The state remembers the last 4,096, and up to 65,536 of the last minute. A repeat among them gets the first outcome;
- if it would hit something newer. That is any disk or snapshot that has got its name since. A roll-back or a removal is refused if any client has had the disk since. A take-over, an eviction, a forced removal or
  a change of access is refused if a client has come or come back since. A readmission is refused if there is a newer bar, and any
  command is refused if a later one has decided the same thing.

A gateway could open disks all the time, to keep its own eviction out of date. So a *forced* eviction spares no client, and only a later readmission, attachment or migration to that host voids it.

A revocation needs no remembered outcome, so that its subject cannot keep it out with a flood of commands. Only another revocation of all the subject's credentials voids it.

A request to the API that names no position gets the one that its node had before it answered the TLS handshake. The request cannot have been sent earlier.

A node stops proposing a command when nobody waits for it any more. A caller that got no answer is told that the outcome is unknown.

## Seats

A seat's *home drive* is its last holder that was no [stand-in](../docs/design.md#the-stand-in-rule). A drive that the others have done without never comes back by merging, in which its higher stamps would win. It loses its seat, and comes back by [being made equal](../docs/design.md#the-fill-rule) to them.

## Reading and writing

### The version rule

A tag is a keyed hash of the data, the stamp and the block's offset. Of two copies of a block, the higher stamp wins, and then the higher tag. So the replicas agree even if a gateway sends different data under one stamp.

Each node tags new data itself, and then checks the gateway's checksum. A copy carries its original tag, in a read repair, a resync or a transfer, and a restamp names the version that it has read.
A store refuses data that does not match. So a bit that flips on the way never becomes a version: the write is sent again, or the block is read again.
A node's answer to a read carries a checksum, which the gateway checks once it has all its answers. If that fails, it reads another copy.

### The fencing rule

No change of a disk makes an epoch. An entry that removes a snapshot or a layer, or changes what a layer shows, gives the disk a new *revision*. A read of a snapshot or of a clone's base names that revision, and a replica
answers only if it has the same, both before and after it reads. A read of the disk itself names only the revision of its last flattening or accepted loss, and a write none. A gateway starts the reads of a revised disk and of its clones again.

### The quorum-write rule

The gateway sends no data before a quorum has space for it. To fail a write that it has sent, it first attaches the disk anew, which fences the copies that are still on their way.

A gateway's hints end with its process. So when a gateway is reported gone, restarts, loses a disk, or detaches one while it still owes hints, the state lists the disk,
and its replicas take that as a hint, within that gateway's rate limit. They do the same after a flattening. The cluster counts as degraded until every node has installed that list and resynced.
A gateway's heartbeats say how far back it has accounted for its writes, and `paddock wait` needs that to reach the moment of its call. A voter dates each heartbeat by the earliest time at which it can have been sent, and not by its arrival.
A gateway that writes after it has been reported gone accounts for nothing, so the replicas count its disk as behind until it is heard again or loses the disk.

A gateway sends an unanswered request again, but not while the replica's slow answers show that the request is still in its queue. An answer counts however late it is,
if its operation still asks the same question in the same epoch.

### The quorum-read rule

Reads of one block may overlap each other, unless the unclean-disk rule might make one of them assign a stamp. A write is known to have been acknowledged if it is of
the current generation, or if the disk is clean. Such a write is on a quorum already, so the read goes on even if a full replica refuses the repair.

### The unclean-disk rule

The check hears every replica. It skips an object whose digest is equal on a quorum and on every replica that has it, compares the versions of the others, and restamps each block whose highest version too few have.
It cannot restamp a block that has no good copy, and so waits until one comes back, the block is overwritten, or its [mark](../docs/design.md#the-damage-rule) is on a quorum.
Neither a read nor the check needs a drive that has been [levelled away](../docs/design.md#the-levelling-rule). So a read that would need a new stamp first waits up to a second for a levelling that is under way.

A gateway that closes a disk with every write acknowledged has *quiesced* it, and leaves it clean. Another host does not take its word for that, so a disk that changes hosts becomes unclean, and stays so until the other host's layers are [reconciled](../docs/design.md#the-reconciliation-rule). A snapshot is taken only of a disk that is quiesced and clean.

Suppose that a gateway dies after writing v2 to replica A only, while B and C have v1. A read normally keeps v2, and repairs B. If B and C have no space for it, the read treats v2 as damaged, and so *undoes* it by the next rule.

### The damage rule

Reads and resyncs pick **the highest version that has a good copy, or may have been acknowledged.** A version may have been acknowledged if two seats show it or a higher one, or are lost, unverified or unheard.
In a sealed layer or on a clean disk, every version counts. A read that passes over a version restamps, since that version's data may come back.

If the pick has no good copy, a read first waits for every replica that is not `Out`, and for a home drive that is `Away`. It then fails with `EIO`.
A resync or a transfer stores the version as a *mark*, which has the tag and no data. **What the drive had stays beneath the mark.** Only nodes write marks, so a gateway cannot forge damage.
The block is lost until it is overwritten, or data with the right tag returns.

An unanswered write that rots beside a failed drive leaves the same bytes as an acknowledged one that has lost both copies. So only an operator can go back to the older data, with `paddock disk recover`.
The attached gateway then reads the highest version that any replica has beneath its marks, and writes that as a guest would.

### The object-map rule

A listing needs a read quorum of replicas that have caught up on the whole slot, and on an unclean disk every replica. It never waits for a fault to end: without a listing, each object is read as usual.

A map lasts as long as the answers of a slow read would, which is until the epoch, the disk's generation or a revision changes. Meanwhile a sealed layer does not change.
A top layer changes only by its gateway's writes, and the gateway notes each before it is queued. No other gateway maps a top layer, and none maps a clone that is being flattened.

- **A block status or a discard** of over 64 MiB lists its slots, and skips the objects that do not exist. A question for the changes since a snapshot lists only the later layers.
  On a disk, each request still reads one object in each of its slots. Only those replicas can tell that another gateway has taken the disk and written there.
- **A read in a clone** lists each base that is itself a clone, and reads the versions of an object there once. Afterwards it asks only the bases that have its blocks.

### Who goes first

Every request has a *class*: quiet, ordinary, bulk or background. A gateway gives it by what the disk has had outstanding, and no answer depends on it.
A drive's [queue](../core/replica/src/service/queue.rs) keeps bulk requests from its store while quiet ones come, and background requests while any guest's do, except for a *window* of them.
Replies say that a quiet disk is there, and how long the drive took. Gateways then cut bulk requests into slices of 64 KiB, and keep a window of those on the way.
Every such [window](../core/types/src/window.rs) grows while answers are nearly as prompt as the fastest, shrinks otherwise, and always has room for one request.

## Resyncing

| The reason for the resync | Whom the drive must hear |
| --- | --- |
| It was absent (*catch-up*), or has a hint or damage (*repair*). | one other holder, and the second too unless that is late |
| It may have lost writes (*verification*). | every other seat that is not vacant |
| It is to get a seat (*fill*). | two verified seats, or one if another is vacant |
| The slot is to do without a drive (*levelling*). | the other holder that stays |

Except in a fill it keeps the higher version, so resyncs are safe beside live writes, in any order and any number of times.

Each comparison hears those sources under the current epoch, and the drive stores an answer only in the epoch in which it was given. If the sources have equal digests of an object, one of them answers for all.

A resync takes all of an object's layers together, because a coalesce joins them. It looks at the object anew if the disk is revised meanwhile.

A resync [picks](../docs/design.md#the-damage-rule) each block's version as a read does. If the pick has no good copy, the resync hears every holder that runs, and a fill waits for any that is not `Out`.
A fill or a verification then stores a lost mark, over its own data or else over a source's. A catch-up or repair does so only if it has heard every seat and none is in doubt. A levelling fails.

Each drive has [one pacer](pacing.md) for its resyncs, which has no highest rate but the operator's cap. It slows down whenever answers queue: beside guests, to 24 MiB a second for a slot that lacks a copy, and 12 for a rebalance.
A drive's own missing writes come first, then copies that are gone, and then rebalancing. The fill of a stalled slot is not paced, nor is a home drive's beside a holder that seems dead or hung. Reads turn to a node that is catching up only when the other replicas have not sufficed for 10 ms.

Gateways and resyncs repeat a request only once its replica has answered a later one, and send pings until then. For a resync that must be one that it sent when the first was overdue. Both drop the answers of older epochs. If an epoch overtakes a long queue, a gateway lets that
drain, and begins again with one request. A resync keeps fewer queries in flight, and it begins with one for data. Gateways, and resyncs that are down to one query or keep having to repeat one,
report the round trips that were wasted for work that is still under way, and the leader leaves twice that time before each epoch that can wait.
A gateway may lie, so it gets a gap of over two leases only after it has done without for as long, and none beyond the grace period. The end of a stalled slot's fill waits for two leases at most.

### The fill rule

While no quorum needs a returning drive, it refuses writes to the objects that it has yet to compare, and fetches them later.

- The drive holds the requests for an object of its old copy until it has compared that object, and a request starts the comparison. Requests for other objects do not wait.
  The comparison leaves unwritten blocks for later, so it seldom needs space. If it does not fit, the drive refuses writes to the object as full, and shows nothing of it.
- It lowers a block only before the object's first request, and only with the new data in hand. A restart calls the move off, so memory suffices for that record.
- Its report logs its watermark, so a drive that goes back to before the fill is noticed.

A drive deletes an old copy only once three other drives hold the slot, and are running and verified. It first compares the copy with each, and *offers* its data for the writes that they have as damaged.
It keeps the copy while it fails to read a block of which they have no good copy.

A drive that cannot read a page of stamps refuses those blocks, and keeps trying the page. After ten seconds it asks to be levelled away, if both other seats are verified and running.
Its fill then replaces the whole object in one step, once it has good data for every block.

### The rejoin rule

| The drive is | When | Its seats |
| --- | --- | --- |
| *behind* | It is another drive, or lacks a watermark that the log, a voter or the node's note has. Or it has recorded an entry that the log has not had. | They are lost. Its data is not touched, and it returns by [a fill](../docs/design.md#the-fill-rule). |
| *proven* | Its store has been open since its last rejoin. Or the closed drive or the note is of its latest rejoin. Or the log has no watermark of that rejoin, so the drive never served under it. | It keeps them, and [catches up](../docs/design.md#the-catch-up-rule). |
| *unverified* | Otherwise, as after a loss of power, and always after a [forced quorum](../docs/design.md#the-voter-recovery-rule). | It keeps them, and stores writes. It answers a read only after resyncing that object from every other seat that is not vacant. |

- **A clean stop closes the drive.** The process saves the trail of its heartbeats (see below). The replica then stops serving, and commits that it has. The process waits up to a second for each, and then says goodbye. Closing needs no quorum.
- **The process leaves a note** of its watermark [in its host's memory](../docs/operating.md#notes-in-memory), before it sends any reply. The note outlives the process, but not a loss of power.
  Only the process that recorded the drive's last rejoin closes the drive, writes the note, or tells the log that it has.
- **A node answers no read and stores no gateway's write until the log has a watermark of its new rejoin.** The report of a fill, a levelling or a verification logs one too. Any copy of the drive from before is then noticed.
- **A node that rejoins without a drive first logs what the voters have heard of it,** so that evidence lasts until the drive comes.
- **The state has one mark for each unverified drive,** and the drive's report lists only the slots that failed. So a blackout costs the log a few events for each node, however many slots there are.

A lost seat acknowledges nothing, and no write is ruled out while it is lost. So the state remembers the store that held it. If that store is put back, it is judged as if it had only been absent, and regains the seats that are still lost.

**The clock guard.** A host that is reverted together with its memory does not restart, so it does not rejoin. But its hardware clock shows the hypervisor's time, while its kernel's clock goes on from the snapshot.
A node in a virtual machine compares the two before it sends any vote or heartbeat, and keeps their difference in a note. After a jump of two seconds it stops, and starts again without its notes, as after a loss of power.

**A revert that the clock does not show.** A voter's answer to a heartbeat says how far the voter has heard
that process come, and the log has its watermarks. A process that is told more than it remembers removes its notes, records on its drive that it has lost everything, and stops.
Counts can be made up for while heartbeats are being lost. So each heartbeat carries the *trail* of those that no majority has answered, and a voter keeps its last one until a trail covers it.
The leader logs that id with each watermark and each change of the voters, for voters that are new. A voter also notes each id and watermark that shows new commits, in its host's memory before it answers and on its drive soon after, so a restart does not lose them.
The trail is also in the note, and from the start of a clean stop in the data folder, so the node's next process can compare it with what the voters have kept.
A revert breaks the links that were in use. So a replica serves a new link only once a majority of the voters has answered a heartbeat that was sent after the link's first request, and it
sends one at once. A reader on a link that was idle is owed the forgotten writes only after some entry, such as the one that gave it the disk, so a read also waits for a heartbeat that was sent after the entries on which it depends.
A guest knows of its own writes, so its reads depend on no snapshot and no coalesce.
A gateway that sees a watermark fall counts no further answer of that process.

### The catch-up rule

If the missed writes do not fit, the drive says so in its answer, and the read then hears every replica that is not silent.

### The joint-quorum rule

A fill is called off when its drive leaves or rejoins, and when a holder rejoins unverified, which may have lost an orphan write that the fill has copied.
One that leads to the slot's target is also called off if the target changes, or if its drive is reserved for maintenance.

### The levelling rule

- **A levelling opens** when a seat is lost or its drive is absent, and both other seats are verified and running. It displaces any fill. The leader finds such slots in the state, so new slots get one too.
- **It is called off** when A rejoins, and when B or C leaves or rejoins. Otherwise the joint quorum could stall guests beside two sound replicas.
- **It fails** if B or C cannot copy a version, because that is damaged or does not fit. The pause before the next try doubles, from a second to eight and a half minutes. Until one succeeds, checks and verifications wait for A.
- **It gives way** to a fill of A's seat: after ten seconds if A is running, and at once to a step towards the slot's target. It displaces that fill again only if the incoming drive is full, and ever more seldom.
- **Its handover may wait.** While over 2,048 levellings and fills of absences are open, reports hand nothing over. One event then does so for all that are complete. Until then, whatever calls a move off still does. [The journal](cost-of-a-wave.md) has the reasons.
- **B and C record the vacancy** before they answer a check, or a read of an unclean disk. So a forced quorum cannot bring A's orphans back unnoticed.

When A is back, a fill returns its seat, even while B is absent. That fill opens with the rejoin, whatever the slot's target, and no limit of moves applies to it.
It has a catch-up's pace and limit of space, and its bytes count as a catch-up's. The slot is `degraded`, and not `moving`. If guests wait for the slot, the fill is not paced, and is handed over at once.
If B is back without its seat too, a fill that keeps failing gives way to the other.
No other drive fills the seat while A is `Away`, unless A is being drained. A step towards the target displaces that fill only if A is being drained, or has no room.

### The stand-in rule

- **Only a reservation appoints one.** It is picked once, by a hash, among the drives that are `Up`, not reserved, under 85% full, and in neither B's nor C's zone. A's own zone comes last. Moves avoid its zone.
- **It copies nothing.** It runs no resync, and a read does not repair a version that is known to be acknowledged. On a clean disk it takes no write beyond 90% of its drive.
- **It is levelled away** when it leaves or rejoins, or when A goes `Out`. It takes no part in a levelling, so B and C cannot be levelled away beside it.
- **A returns in two passes,** once it has rejoined or its reservation has ended. The first is a fill during which no quorum needs A. The second has the joint quorum, fetches what A has missed meanwhile, and ends in the handover.
  So even while B is down, no guest waits for A to connect or to compare an object. S then deletes its copy.
- **The voters leave first.** If too few nodes can replace them, their number falls where that lets the quorum outlast one more failure.

Losing S and B stalls the slot, even with A back. While B is down, checks and reconciliations wait for B, or for A's return. [The journal](stand-ins.md) has the alternatives.

### The culprit rule

Heartbeats show that a process runs, and not that it carries data. So links and drives are judged by data too. Status, `wait`, maintenance and background jobs share that judgement. No answer depends on it, and it moves no slot.

- **A link is broken** after four unanswered probes, which takes ten seconds, or two leases if that is longer. A probe and its echo exceed a jumbo frame. Each node, and each worker with a client, probes 12 nodes from all zones, and up to four that are late with a request.
  The end with more broken links is blamed, or else both.
- **A drive is slow** if, for a whole minute, guests' requests take five times as long in its store as in the median drive of its size, and over 5 ms. It must also be busy five times as long for each request, which a mere queue does not cause.
- **The leader logs each node's reach,** by the word of nodes alone. A node with a broken link gets background jobs last. One that reaches no other zone is *cut off*, and no fill into it opens.
  It is levelled away from the slots that await a survey, and gets those seats back when its links work.
- **A standalone gateway's word** counts only while it has a disk, and holds up a wait only for the grace period.

### The no-silent-loss rule

A slot is *lost* if it could neither answer a read nor fill a seat, even with every node that is `Away` back. That takes two seats that are lost or `Out`, or one beside an unverified seat.

- **If two holders are left that are no stand-ins,** nothing is known to be lost. The operator vouches for their drives, the third seat becomes vacant, and no client is cut off.
  The slot must have been verified since any forced quorum, which may have given up an acceptance without a trace, and since any acceptance that gave a drive a seat.
  A third drive that has gone back no further than its last rejoin and its last move or verification gets its seat again, since it may have a write that a holder has lost unnoticed. An older image could revive an orphan write.
  `--whole-copies` covers only such slots, and only if both holders run and list no damage. The third drive need only be absent. The leader gives that command itself, if the operator has set that, once every such drive has had its grace.
- **Otherwise the slot's data counts as lost.** Each free seat goes to its home drive, with whatever that has. Only here is an old copy merged. A home drive that is `Away` is waited for, since one that was levelled away may have the only full copy.
  A stand-in gets a free seat of its own. The seat of a drive that is `Out` goes to a running one, or becomes vacant. Every disk, clone and snapshot that reads from the slot loses its clients, and its layers are checked again.
- **An acceptance covers what the operator saw.** The command carries a fingerprint of the seats and of the disks and snapshots that would change, and is refused if that no longer fits. A further loss needs a new one.
- **A slot that would not have two nodes is left alone,** as when two replicas are `Out` and no running node can replace either. Its copies may yet return.
- **The transfers of the slot's disks begin anew,** since what they had copied may be gone. For the same reason, no flattening ends while one of its slots is lost.

## Placement

Each 64 GiB of a disk is striped over 8 *columns*. That width is recorded for each disk. A column's slot is a hash of the disk's id, the column's number and a *salt*. The salt is zero, unless that slot was stalled
when the column became part of the disk. The state then records the first of 15 others that gives a slot which was not, and it never changes.

Each slot's target is the three nodes, in three different zones, that score highest for it under weighted rendezvous
hashing over the members that are not `Out`. A node's weight is the size of its drives, times its configured weight. A reboot changes no target, and a join changes only those that the
new node wins. Below 20 nodes it changes a few more: the zones' weights are then corrected, or the small ones would fill first. There are 2^18 slots and nothing to tune. The leader's *balancer* proposes the moves, a bounded number
for each drive, and every process checks them as it applies them. Moves begin once the targets have stood still for 2 s,
or after 20 s at most, so that many joins make one rebalance. They fill no drive beyond 90%: the incoming replica's store stops the copying there.
Its node then names the slot in its heartbeats, and the balancer calls the move off and gives the drive no other until it has more room, or a pause has passed.
Each pause in a row is twice as long, from 20 s up to about ten minutes. Of several fills that are refused together it names one at a time, so that the others can use that one's space.

The state records which drive of each node has the slot:

1. A new slot or a routine move takes the drive with the fewest seats for its size. A lost copy takes the least busy drive, and the slots with the fewest copies go first.
2. A failed drive's slots go to each slot's next-ranked node, so many links share the work. They stay in their node if that one is full, away, reserved or in the zone of the slot's stand-in, or if no other is in a free zone.
3. That drive counts in its node's weight until it is removed, and meanwhile the node is given only what no other can take. So a failure and a replacement each move just that drive's data.
4. A drive with under four fifths of its share of its node's seats takes some from the others. A drive that is 3% and two slots fuller than its node gives some away.

A *wave* is a set of nodes that may stop together. It lies in one zone, and so has at most one replica of any slot, even of
a disk that is yet to be created. A wave is refused while a node of another zone is away or reserved for maintenance, or while a node outside the wave is catching up.
Unless it is forced, it is also refused while a node of another zone is full, misses writes, or is a voter that does not write its log.

## Who may use a disk

No write may wait for the voters, so a new writer revokes such keys at once, and they lapse again if its gateway reports that it has ended without writing. `owners/transitions.rs` in `core/membership` has every transition, and
[ownership.md](../docs/ownership.md) the rules as a user meets them.

A gateway starts each disk's requests within that disk's limits, and [throttles a busy disk](../docs/limits.md) beside a quiet one.
A request that waits for the end of a fault in its slot has *stalled*. It no longer counts as work of its disk, and quiescing for a snapshot
holds back no I/O while there is such a request. So a stalled request holds up only the requests that overlap it. A stalled read is withdrawn at a switch-over,
or when its client has gone and it has waited for a lease. If it is already writing a required repair, the gateway first attaches the disk anew, which fences that.

## Snapshots, clones and migration

A clone has slots of its own, and reads its *base* wherever it is unwritten. While most of its reads need the base, the gateway asks both at once. *Flattening* copies the base's blocks into the clone together with their stamps, which changes no read's answer.

A block of which no replica has a good copy is copied as a [mark](../docs/design.md#the-damage-rule), and the data beneath it follows. But while a home drive is absent, or only fails to read its copy,
the copying waits. Its end would let go of bytes that may come back.

The gateway that has attached a disk quiesces it and runs its consistency check. If the disk has no gateway, one of its replicas makes a *background attachment*, which
yields to any guest. The replica does so when a snapshot, a recovery or a migration's destination waits, or when a node reports damage in the top layer of an unclean disk. A gateway that was only cut off takes its disk back, and its guest sees nothing but a wait.
That gateway may still be reported gone, so the replica then probes it through the log, and attaches the disk again only once it has not answered for four leases.

In a live migration, the destination reads under the source's generation. Its first write asks for a *switch-over*: the source
quiesces and detaches the disk, and the destination attaches it and becomes its owner. If the source's gateway is gone, the destination does so at once.
The destination attaches the disk in that way only while a write waits there. Once none does, it withdraws its request, and the source attaches the disk again.

Until then the destination may not write, and so cannot repair what it reads. While the source has a writer, a read there first waits for a *drain*: through the log,
the source confirms that the writes which it had begun have ended. A read that would need a repair or a new stamp waits and starts again. So does a read
of an older generation's block while the disk is unclean, because the attached gateway may be undoing an orphan write there. If that writer is not connected, a node attaches the disk in the background and
checks it. Once the writer has gone, the destination's client is the writer. A gateway process that the source has left attached is fenced then, which makes the disk unclean.

A write whose guest has ended must not land after a read on the other side. So a destination gives up the writes of ended connections, and a source takes no more from them after a drain.
A source that has lost its attachment gives up all of theirs, and those of relayed clients, if a destination has ever had the disk open beside its writer. The writer's attachment records that, since the source may miss a whole migration.

### The sealed-layer rule

Only nodes write sealed layers. A flattening and a reconciliation are *transfers*. One of the disk's replicas carries a transfer out, without
attaching the disk, and the other replicas accept its writes and its end from nodes alone. The transfer asks a quorum of each slot which objects
exist, and reads only those. A node paces the steps of all its transfers together, for each drive and over all drives.

A gateway writes only the top layer, and only stamps of the generation in which that layer became the top, or of later ones.
So a read never repairs a sealed block. Such a block is on a quorum already, and a resync brings it to the third replica.

### The coalescing rule

- **Reads and resyncs look through all of a layer's ids,** and writes go to its own. An object's digest is the sum of those of its parts. So equal digests still prove equal copies, and copies that differ only in that are compared by their runs.
- **Each drive *merges* an alias's objects by itself,** which keeps each block's higher version and frees the other. A merge reads no data and needs no space. A drive with guests pauses between two.
  It merges an object at once before a fill lowers it, and before a write if space is short. So a full cluster overwrites whatever a removed snapshot held.
- **The state never forgets an alias,** so nothing waits for any drive, and an old copy stays whole however long it is away. A disk's layers have consecutive ids, and the state keeps their aliases as runs.

### The reconciliation rule

Each layer records which standalone gateways could write it. Until it is reconciled, a read of it as a snapshot or as a clone's base
waits, unless the reader is the only such gateway or there is none. A flattening waits likewise, and so does a read of a disk that was rolled back to it.
No layer is coalesced away before it is reconciled. A replica answers no read of a snapshot before it has installed the event that sealed it.

Reconciliation runs beside the disk's flattening. It hears every replica, whether or not that has caught up, and does not need a drive that has been levelled away.
It draws no stamps, so several nodes may run it at once. After ten seconds the other replicas of the disk's first slot do, in case a link is broken.

**A reconciler's write ends with its epoch.** Suppose that one node finds a version on A alone, A is levelled away, and a second node finds B and C equal. If the first then repeated its write, and reached only B, the snapshot would read two ways.

An accepted loss that merges old copies has every sealed layer of those disks reconciled again, and their reads wait for that.

## The catalogue

A sealed layer is *kept* while a snapshot names it or a clone lies on it. So a snapshot with clones can be removed, and a clone of a disk needs no snapshot.
Such a clone is created at once, unfinished and without a base. The event that seals its origin gives it both its base and its first generation of stamps.

A removed disk keeps its record under the name `NAME:ID`, which no client can open. Purging gives it an empty top layer. The record goes with its last kept layer, which may free its own origin in turn.
The leader runs the trash's clock as it does a grace period's, so a wrong calendar purges nothing.

A client reconnects by name. So a disk gives up its name only with every key of it and of its snapshots revoked under that name. A new name also voids the gateways' reports from before.

The disks of a *group* are sealed by one entry, while each is quiesced or else detached and clean. No write is under way at that entry, so the snapshots have no write without those that its guest had waited for.
No member pauses until all have been clean, and the leader withdraws a group that has kept a member paused for a second.

## The store

A node keeps everything in one file or device. It writes each block once, to any free 4 KiB page, and a paged map has the block's version and place.

**Commits.** A commit sends its data and one *frame* of records to the drive together, as durable writes. The frame goes to a small *ring*. Commits are answered in order.
The next frame *seals* a commit, and repeats its records. A start checks the data of unsealed commits against their tags, and drops the first that is torn and all after it.
So a block and its version change together or not at all, whenever the power fails.

**Checkpoints.** A checkpoint packs the records into a *journal*, and then names that in two *roots*. A page that a record frees is used again only after that.
Images of the index join the journal a piece at a time, so that it can forget older records. The map's pages, its *leaves*, are written seldom. Leaves and journal have two copies.

**Damage.** One bad page costs at most one block. A block that does not match its tag, or cannot be read, is reported as damaged, and a resync replaces it.
Until then its bytes stay, and each read tries them again. If both copies of a leaf are corrupt, its slot is reported lost. A leaf that cannot be read keeps its blocks until [a fill](../docs/design.md#the-fill-rule) replaces them.
A store that is corrupt beyond repair is formatted and filled. One that cannot be read is left as it is, and its node does not start.

## Space

A store has three limits: its capacity, its file system and its number of objects. Data and metadata both count, and a
write that would pass a limit is refused.

**Discards.** A discard first reads the versions, under the rules for any read, and writes zeroes
only over the blocks that are not sure to read as zeroes already.

**Reservations.** A store cannot tell whether a gateway needs the space that it asks for. So a gateway's reservations count in full against
its own writes, but against other gateways' only up to a quarter of the free space, or 32 MiB. A gateway may also take no more than three
quarters of what it finds of the reserve. A gateway's reservation replaces its earlier ones for the same blocks, so an abandoned write is not counted twice.
Any resync but a move may use half of the reserve for stamps, as the reads that wrote them did, but none for data.

**A full file system.** A store uses only pages that `fallocate` has granted, so no write that it has accepted meets `ENOSPC`. Its file grows ahead of need, and a refusal only lowers its capacity.
Some pages are hidden from the capacity, so a full store still overwrites and deletes. The event log alternates between two files that stay allocated.

**A resync that does not fit** still stores the discards that it finds, which may make room. It then waits for space, except that a levelling or a move is called off.

## Terms of the code

[The glossary](../docs/glossary.md) has the terms that a user meets. Older files of the journal use [earlier names](vocabulary.md).

| Term | Meaning |
| --- | --- |
| outage | The absence of one drive from a running node. |
| column, salt | The objects of 64 GiB of a disk that share a slot; and a number, nearly always zero, that gives a new column another slot than a stalled one. |
| stamp | A block's version number, which consists of a generation and a sequence number. Of two copies of a block, the one with the higher stamp is newer. |
| tag, version | A *tag* is a keyed hash of a block's data, stamp and offset, which only nodes can compute. A stamp and a tag make a *version*. |
| copy (of a disk), unfinished | One run of `disk import`, `export` or `apply`, which has its disk to itself; said of a disk that such a run has written only in part, and of a clone that waits for its origin to be sealed. |
| label | A key and a value on a disk, by which lists and snapshots select it. A token's label is one line of text. |
| trash, purge | Where a removed disk waits, and can be restored; to delete a disk for good, apart from what its clones and kept snapshots need. |
| group | Disks whose snapshots are taken at one moment. |
| full backup, diff, checksum (of a snapshot) | A stream with the data of a disk or snapshot; one with the changes between two snapshots; a sum over the contents, by which a diff names its base. |
| listing, object map | Asking a slot's replicas which objects exist; what a gateway has so learnt to be unwritten, and need not read. |
| coalesce, flatten | To make one layer of a deleted snapshot's and the next; to copy a clone's base into the clone. |
| alias, merge | The id of a layer that was coalesced with an older one; a drive's moving of its blocks to the older id. |
| supervisor | The thread that finds, opens and watches one drive. |
| keeper | The process that holds a migrating VM's vhost-user socket open if its gateway ends. |
| voter, leader | One of up to eight nodes that run Raft; the voter that leads it. No I/O passes through them. |
| learner | A node or gateway that follows the log without voting. |
| note | How far a node's store or event log has come, in a file in its host's memory. It outlives the process, but not a loss of power. |
| boot | Of a voter: its processes that share one note. A process that finds none begins a later boot, and only a node's latest boot votes. |
| era | The stretch of the log between two forced quorums. Generations and ids of a later era outrank all earlier ones. |
| owe | A restarted voter owes entries if it may have acknowledged some that its log lacks. |
| balancer | The part of the leader that opens levellings, and plans the moves of slots. |
| revision | The position of the entry that last removed a disk's snapshot or layer, or changed what a layer shows. |
| flapping | Rejoining again and again without catching up. A flapping node is no target. |
| rejoin | A node's coming back: after each start, after it was `Away` or `Out`, and after it has lost stamps. |
| watermark | A counter of how far a store or a voter's log has come. A watermark that has fallen shows that a drive was wiped or rolled back. |
| home drive | The last holder of a seat that was no stand-in. |
| assignment | The epoch since which a drive has been a replica of a slot without a break. |
| read repair | A read's writing of the newest version to the replicas that lack it. |
| old copy, offer | What a drive has of a slot in which it holds no seat; giving its data for the holders' damaged blocks, before it is deleted. |
| hint | A gateway's notice to a replica that it has missed writes in some slots. |
| rollback (of a drive) | A drive's return to an earlier state, as when an old copy is put back. `paddock disk roll-back` is unrelated: it returns a disk to a snapshot. |
| digest, blinded digest | A keyed sum over the versions of some blocks, by which replicas find where they differ. A gateway sees only *blinded* digests, which can be compared and not added. |
| trail | The heartbeats of a process that no majority of the voters has answered. It shows that a host was reverted with its memory. |
| closed, proven | A drive that has recorded a clean stop; a drive that is known to be complete, because it is closed or its note matches. |
| recorded epoch | The last epoch that a drive has committed. The drive has all that its node acknowledged under earlier ones. |
| behind | Said of a drive that lacks data which it is known to have had. It loses its seats. |
| revert | A host's return to an earlier state together with its memory, as when a snapshot of a running virtual machine is restored. |
| mark | A version that a node has stored without its data, because no good copy was found. The older data stays *beneath* it. |
| owner | The host that serves a disk for its attachments. |
| lapsed, revoked | Said of a key that keeps nobody out and may still resume; of one that every gateway refuses. |
| attach | To make a gateway a disk's only writer, under a new generation. |
| quiesce | To hold back a disk's new I/O until every write has been acknowledged. |
| drain (of writes) | A migration's source ending the writes that it has begun, so that the destination may read. |
| unclean, consistency check | Said of a disk whose gateway stopped without quiescing it; the job that compares its replicas and makes it *clean* again. |
| background attachment | A node's attaching of a disk that has no guest, to run a consistency check or take a snapshot. |
| space reservation | Space that a replica sets aside for one write before the data is sent. |
| reserve | The part of a store that ordinary writes may not use, so that reads and discards work when it is full. |

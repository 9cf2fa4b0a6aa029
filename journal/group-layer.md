**Superseded in part by [voter recovery](voter-recovery.md), [the learner](learner.md) and [grantors](grantors.md).** A restarted voter follows other rules, a gateway runs no Raft, and the voters no longer grant the leases alone.

# The group layer: seven seats, and seats that may have forgotten

*4 January 2027. Counts of seeds are from `cargo test -p paddock-group`, with `SEEDS` set. Figures for real
processes are single runs on a 32-core machine that was busy with other work (load average above 100), with
data on tmpfs. They show the order of size and no more.*

## The library, and how little of it is used

`raft` 0.7 does no I/O, so the simulator can drive it. openraft's engine runs in async tasks, so it was not
tried. Reading the library's source before writing any glue changed the plan in four ways.

- **Every process has a Raft instance**, gateways too, and keeps its log there. Most only ever learn committed
  entries from others. So there is one path for installing and writing entries, and a node that is given a seat
  has the log already: no learners, and no snapshots inside Raft.
- **Raft's entries are empty.** The library sees a term and an index, and our messages carry the contents
  beside them. No protobuf is ever decoded, which keeps the advisory against that version out of reach.
- **Its election timer is never allowed to fire**, since it draws from an unseeded source. The usual remedy, a
  fixed timeout for each voter, is set when the instance is made, but seats move. A seeded timer of our own also
  lets a seat stand within 200 ms when its leader's link closes, instead of after 0.7 to 1.2 s.
- **Seats are ordinary events**, and the leader has one entry in flight. That single rule makes a change of
  seats safe, and makes batches grow with the load.

## R3: three ways to be cleared

The rule says when a restarted seat may vote. Turning it into code found two places where its words are not enough.

**With a leader.** The first plan was to unseat the node and seat it again under a new id. That is two changes
of configuration for each reboot, through an even number of seats. It turned out that any entry does the same
work: if the others commit a proposal that the node made after it started, then they had a majority without it,
and once it has installed that entry it has everything that it ever acknowledged. "Seated anew" is one no-op.

**Without one.** "Hear n − majority + 1 others, and vote only for a log as new as theirs" has a hole. Of five
seats, the leader sends an entry to X alone, and is paused. X is wiped, hears the other three, none of which has
the entry, and is cleared. The leader wakes, reaches one of them, and commits on the strength of X's forgotten
acknowledgement. X and the last two then elect a leader without that entry. So X asks twice, and the second
time the others first move to a higher term (the *fence*), which ends the old leader's. For the same reason a seat
that grants a pre-vote first adopts the candidate's term: then no forgotten vote can lie above the fence.

**By a witness.** "A seat that kept its lease until this node stopped" cannot be known from silence. To a seat
that hears nothing, two peers that lost power look exactly like being cut off while they go on committing. So a
witness needs evidence of the stop while it had its lease: the link was closed from the other end, a new process
spoke, or a majority reported the node gone. The cost is that when two zones of three lose *power* together and
one comes back, the cluster waits for the other or for the operator. When they are killed or stopped, it resumes.

Each part was then taken out, to see whether the tests notice:

| Taken out | Of 2,000 random seeds, entries diverged in | Caught by a directed test |
| --- | --- | --- |
| all of R3: a seat votes at once | 34 | yes |
| the floor on the logs it votes for | 12 | yes |
| evidence of the stop: silence is enough | 0 | yes |
| the fence | 0 | yes, by the story above, written after nothing else caught it |

With nothing taken out, 10,000 seeds passed. The last two rows say that random faults alone would have let
both holes through.

## What the tests found that reasoning had not

- **Rot can make a founder the sole seat again.** Recovery keeps the file up to the first bad frame. In 4 of
  the first 3,000 seeds a flipped bit cut the founder's file back to its first moments, and it voted at once, as
  a sole seat may, and forked the cluster. Now a bad frame with a good one behind it marks the disk as known to
  have lost something, and such a disk is never taken on trust. A directed test then found the same through the
  last frame, which cannot be told from a torn one; so whatever a sole seat has written now counts as committed.
- **A leader that handed over stood against its successor** at once, because its election timer had run out
  while it led. That cost an election in the middle of moving a seat.
- **A removed node left while it still had a seat**, which the whole-system simulator found. With two seats
  that was the end of the quorum. It now stays until it is unseated.

## What a million runs of the whole system found

Seven ended in two histories. None was Raft's doing: in each, R3 cleared a seat whose disk was old or empty.

| Seeds | Cause | Remedy |
| --- | --- | --- |
| 739572 | The old disk knew of two seats, and the other had the seating of a third in its log, uncommitted as far as it knew. One answer meets every majority of two, but not of three, and the three had gone on. | A testimony names the seats that its log would lead to, and their majorities must be met too. |
| 843165 | A witness cleared a disk that was rolled back by less than a heartbeat. The seat with the lost entry was there, had answered, and lost the election. | After a witness's word, the newest log that was heard of gets a head start of 3 s. |
| 925122, 837842 | The same after an operator's word, with one or two seats wiped. | The same. |
| 462751 | A witness's last mark was 30 entries old, and the seat with the lost entry was cut off. But the log showed that the *store* had been rolled back. | Such a store refutes the witness. |
| 114266, 1000084897 | The same, but the mark that would have shown it was in the lost entries. | None: this is the first limit below. |

The head start ends because the seat with the newest log may never stand. My first version of the first remedy
stalled for ever in 837842: the third node had no sound disk, so it gave no mark, and did not know of its seat, so it
never asked to be cleared. Now it is enough that all the coming seats have answered. Replayed with the remedies, the
first five seeds pass; but 837842 takes another course long before its fork, so it shows nothing about the head start.

Seven more runs stopped because the control thread was due and had nothing to do. A leader that began to hand over
to a lagging seat, and so sent nothing, kept its steward's deadline for one more turn. That cost one needless wake-up.

In 5421 a node knew only of the founder's seat, and the founder was paused, so its chase had nobody else to ask. With
fewer than three seats a chase that has failed now asks members too. With more it does not: 600 slow nodes would all dial at once.

## Damage to a log that nobody reads

The audit's `flipped_bytes` once left a cluster without a quorum. It had damaged the event logs of three running voters, one after the
other, with a scrub after each. A node read its log only when it started, so the damage stayed until the final blackout, and then three of five voters
had to catch up before they could vote. No answer was wrong, but faults that were minutes apart had added up.

The log's thread now keeps the file's bytes in memory, a few megabytes. It compares the file with them at each scrub and every ten minutes, and
writes it again if they differ. Keeping only a checksum and asking the group layer for a new snapshot would save that memory, but would
add a path to the core for what is only a matter of the file. The simulator does not model this scrub.

## Seats and a rolling stop

If seats shrank as nodes stopped, a cluster stopped node by node would end with one seat, and would depend on
that one disk. So an absent node keeps its seat unless a running one can take it within the limit on zones.
After a rolling stop the seats are whoever had them last, and a node with an old list finds them by asking
members at distances 1, 2, 4, ... round the list. Tests cold-start 1, 3, 6, 9 and 30 nodes after each way of going down.

## Getting an epoch everywhere

I/O stalls while some nodes have an epoch and others do not. So a seat tells others before it installs, and
installs before it writes. Each process follows one seat. Following two would hide a paused one but double every
push; instead word of a later position asks the other seats, 3 ms apart. With the leader and two more seats
paused, simulated nodes have the entry within 10 ms. Entries that make no epoch are pushed at most once in 0.3 ms
for each follower, except to a process that waits for a proposal, so that creating disks does not wake 600 nodes for each.

| 600 real processes, 20 zones, no disks | |
| --- | --- |
| founding, until I/O is possible | 3.8 s, 7 epochs |
| idle CPU: the median node; the seats | 0.06% of a core; 3.4 to 4.1%, most of it heartbeats |
| a zone of 30, the founder among them, says goodbye | 0.14 s, 1 epoch |
| all say goodbye at once | 0.9 s, 3 epochs |
| start after all were killed, until settled | 3.3 s |

## Limits

*[Witnesses](witnesses.md) has since closed the first, second, fourth and fifth of these. Snapshots now have a thread of their own.*

- A seat's disk that is rolled back to after its last heartbeat looks like a crash to a witness. So does a link
  that a filter resets rather than drops. Either does harm only if a further seat is absent as well.
- If one seat is replaced by another while a minority is cut off, that minority can go on renewing its leases by the old
  seats, and is then reported gone while a lease runs (seed 783735). No data depends on that timing.
- R3 allows for one disk at a time that is old without knowing it. Wiped and rotten ones know, and are not counted.
- A founder whose whole folder is put back to before it seated anybody votes alone, unless a contact answers within 0.3 s.
- A returning seat counts its own empty answer among the majority that R10 asks for marks.
- Seats can be replaced only while a majority of them runs. If a majority is lost for good, nodes of the same
  names must be started, empty, and vouched for.
- A snapshot for another node is encoded on the control thread, which installs nothing meanwhile: 0.1 s with 40,000 disks.
- A seat's cost is linear in the number of processes, so 5% of a core would be reached at about 750 (extrapolated).

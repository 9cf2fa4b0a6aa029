# The simulator: what it found, and where it was wrong

*4 January 2027. Times are from a 32-core machine that was busy with other work, and show the order of size.
Seeds are those of the code at the time, and mean other runs now.*

## Choices

**Threads are scheduled, not just processes.** The model of the protocol let nodes learn events arbitrarily late, and
most of its counterexamples need that. In the daemon that is a control thread that lags behind a data thread, so each of
a process's four threads has its own inbox, and can be starved alone.

**No search in the history checker.** A disk has one writer at a time, which keeps the order of overlapping writes. So
the only legal order is known beforehand (generation, then submission), and each answer is judged as it arrives. A run
stops at the first wrong answer, which is the last line of its trace. Zeroes are not unique, so a read of them stands for
the earliest write that fits.

**Sectors of any size.** Eight histories of 512 bytes a block would cost more and try only one alignment. Each seed cuts
all blocks at up to two random bytes instead.

**Durability is read from devices.** Counting replies would only repeat the gateway's own sum. The audit cuts the power to
a copy of the device and recovers a store from it, so it also catches a store that answers before its sync. It is too
dear for every acknowledgement, so seeded runs sample it, and stories do it always.

**Speed.** A run takes 60 ms of one core (40,000 seeds, without link-time optimisation), and passes 10,000 messages. The profile is flat: the largest entry
is `memmove`, with 8%. So nothing was tuned.

## Random faults miss the finest races

The first fault mix passed 19,997 of 20,000 seeds, and that said less than it seemed to. With the real code broken in 32
ways, 1,500 seeds noticed at most 18; the stories noticed 31, and a story was written for the last. The seeds missed
nearly all of R4 and R8: sweeps and merges tidy up a dead writer's write within milliseconds, and a holder was seldom
behind at the right moment.

So the storms got the stories' tool, holding back one kind of message between chosen hosts, and one run in three became a
duel over one block. The next 40,000 seeds found bugs 5 to 8 below. But it helped less with the mutants than I had
hoped: 1,000 seeds now notice 18 ([the mutants](../docs/simulator.md#mutants)), and still few of those about R4 and R8.
It is why the stories stay: a million seeds would not replace them.

## Bugs found

1. **A sweep slept for ever** (seed 124). A gateway's window to a node was full of lost requests. They were forgotten
   after a timeout, which opened the window, but only a reply woke those who waited for it.
2. **I/O stalled until lost requests were forgotten** (595), which is 10 s in production. The node was back and answered
   pings, but its window stayed shut, so a second slow holder stopped the guest. A ping now passes through the store as a
   barrier, and its answer shows that whatever was sent earlier and is still unanswered was lost. The first idea, to
   trust a plain ping, would have let a node with a hung disk be sent a new window's worth every 250 ms.
3. **One rotten block destroyed two good copies** (2531). This is a hole in the design. A dead gateway's write had reached
   one holder, and rotted there. A damaged block keeps its stamp, the stamp was the highest, and merges spread it over the
   acknowledged data on both other holders. Never copying damage is wrong too: if the write *was* acknowledged and its
   other holder is replaced, a read would return the write before it. Now a merge copies a damaged stamp only if two
   holders have it, or may have had it, and a gateway that hears every holder buries a damaged stamp that only one has.
   A newcomer that has seen damage also waits for the third holder unless that is `Out`.
4. **Removing a node could end the quorum for good** (419). It exited when told that it was removed, although its vote was
   needed to take its seat away.
5. **The same, after the first fix** (13616). The node left as soon as it saw itself unseated. The one remaining seat lost
   power before it had recorded that as committed, and waited for it for ever. It now leaves only on the answer to a
   request made after it was unseated.
6. **A read waited for failure detection** (10389). One holder named a dead writer's stamp and fell silent before it sent
   the data. The others were a quorum, but the read kept waiting for the winner. It now forgets that answer, which is as
   if the holder had never been heard, and so rewrites the block (R8).
7. **A node never caught up with the log** (12241). While it fetched a snapshot the log moved on and was trimmed, so it
   needed another, and its own repeated proposals kept the log moving. It took a log of 4 entries and pieces of 400 bytes.
   The log that follows a snapshot is now kept while that is being fetched, up to 16 times the usual bound.
8. **One rollback was punished twice** (11618). A node that crashed before it had recorded its return was compared again
   with the mark from before the rollback. With another node wiped by then, the slot stalled for an operator.
9. **A slow link was never patrolled** (10977, 13843). The slow round gave up on a holder that took more than 50 ms to
   answer, and so did a repair on its second source. Where that was every time, copies that hints had missed stayed
   different for ever. A patrol now waits for a late holder, without taking room from other merges.

## Where the simulator was wrong

Each of these failed a seed, and the check was changed instead of the system.

- **"Reported gone" was taken to mean "ordered".** A report can wait any time for a leader, and the node may have a new
  lease by then. R2 speaks of when it is made. The check is now that the lease did run out since the node's return.
- **A seat that is rolled back forgets the marks that it heard of itself.** Its own answer counts in R10's majority, so a
  mark that only one other seat heard can be missed. That is the stated limit on rollbacks: a mark is safe once logged.
  For a node without a seat, a mark that was only heard must still be noticed.
- **A file from when the founder was the only seat founds the cluster anew.** R3 says that a sole seat votes at once. It is
  a limit that the design had not spelled out, and such files are no longer put back.
- **A read by a fenced gateway cannot settle a later generation's failed write.** Only a read of the same or a later
  generation can, as in the model.
- **A dead process's attach may be ordered late**, and nobody is left to detach. That is no stall.
- **The trial beside a paused node also timed the guest's own reopening**, after a late takeover, and let it pick the paused
  host. It now times the I/O alone, with the same limit. The trial beside a hung replica still demands that every disk opens.
- **Rot was counted as repaired while it lay in a page that nothing read yet** (2246). It now counts until those bytes are
  overwritten. In return, a damaged read is now a failure unless two copies were lost at once.
- **A disk was put back twice to the same state** (40126), while the return from the first time was still on its way.
  That return accounted for the loss, so the second need not be distrusted again.
- **A removal that was taken back in the same entry looked like grace cut short** (59007).
- Four were slips in the wiring: a copy of a device inherited "fail the next sync"; a replica was not polled when its store
  finished something without I/O; the operator added no node when all had been removed; and a guest opened a name that had
  passed to a new disk.

## A review of those changes

A review that had a part in neither the code nor the checks read each change against the design. None hides a wrong answer.

| The change | Verdict |
| --- | --- |
| Reported gone, not ordered | Looser, and right by R2. Any lapse since the node's return excuses a report, so the exact claim rests on the group's own test and on the audit. |
| A seat forgets its own marks | Looser, and right by the limit on rollbacks. Any seat that stopped since is an excuse, and such runs are counted. |
| The founder's old file | A fault was dropped. R3 allows it, but it is a real way to fork a cluster, and so a limit of promise 7. |
| A fenced gateway's read | Right. The old check demanded what promise 6 does not. |
| A dead process's attach | Right. Any gateway may take such a disk, and a running process must still detach. |
| The trial beside a paused node | As strict for I/O. Opening a disk is no longer timed there, and rightly: that takes an ordered event. |
| When rot counts as repaired | Stricter for reads, looser for copies, since a node counts as a copy while it has rot. The excuse for lasting damage covered every block for the rest of the run. **Narrowed** to the slots that the node held, and for copies to writes begun before the rot. |
| Put back twice | Looser than it meant to be: neither disk was judged, and a rotten log was an excuse too. **Tightened:** the late return is judged by the disk that its process had. |
| A removal taken back | Right. It excuses only that node, in only those entries. |
| The trial beside a paused node waits for a pending seal | Looser, and it hid a limit that no document stated: a guest waits while its snapshot is ordered, and so for an election if the leader is lost just then. Now a limit of promise 4. |
| A write may land on either side of a rollback | Too loose: it would have let a fenced gateway write into the restored disk. **Tightened** to the destination of a migration, which has yet to attach. |
| Zeroes that two zeroings explain (after the million) | Right. A write that was acknowledged, or that alone explains a read, still may not be missed. |
| A new slot beside a change that was taken back (after the million) | Right, and narrow: only that slot, and only if it is off its target. |

With the tighter checks, seeds 0 to 6,000 and the first 6,000 with snapshots gave five failures, none from those checks and none
a wrong answer: four stalls with three causes, and one more mistake of a check.

**The copy that seemed lost.** With reads from one replica switched on, seed 1601 once ended with "only n3 would keep
write 64". Neither the prototype nor the shipped code had lost it. The simulator's own rot had hit n2's copy after it was
written and before it was synced. The sync then made the good bytes durable while reads still saw the rotten ones. The
simulator looked only at what was durable, and took the rot for repaired; n2 looked at what it read, and held the block as
damaged, with one good copy on n3 and the third holder away. The change for seed 2246 had not closed this gap, so rot now
counts until both views of the page have changed. That is looser, by the time for which the rot is really there.

## Stalls in a million seeds

A million seeds gave 64 runs in which a disk stayed closed, attached or unkempt after the faults had stopped, and 14 in
which a slot seemed to move without cause. A few of each kind were read, and the rest sorted by their traces.

- **A dead gateway's hello, ordered after its successor's (14).** The seats took the successor's heartbeats for the dead
  process's, so it stayed "live" for ever: nobody could open its disks, or a caretaker and the successor took a disk from
  each other without end. Now only the process that said hello keeps its stay alive. The other is reported gone after a
  lease, and the successor says hello again. Saying it again at once was rejected: two processes with one name would duel.
- **Seats that said they voted, and could not (16).** Two of three restarted and took the third's newer log as their
  floor; then the third was destroyed. R3 rightly waits for an operator here, but the census called both seats voting,
  so nobody knew to vouch. A seat whose floor is unmet now says that it waits.
- **A claim that nobody stood behind (13).** I first took these for a fault that was already fixed. In two that I read, a
  dead destination's claim and its successor's arrival were in one entry, and the tie went to the claim. In two more, a late
  claim counted for a later migration to the same gateway. The tie now goes the other way, and a claim names its migration.
- **An attachment that nobody remembered (2).** A caretaker asked for a guest's attachment, the guest went away, and the
  caretaker detached and forgot the disk before its request was ordered. It now waits for what it has asked for.
- **The moves were the check's fault (14).** One entry changed a weight, zone or intent, placed a new slot, and took the
  change back, and the check compared only the two ends. It now leaves out a new slot only if such a command came with it
  and it is off its target.

In 10 runs, new nodes did not join in time. In the one that I traced, with a log of four entries, nodes that needed a snapshot
never saw their proposals ordered and sent them again, which pushed the log on, so that they needed another. Proposals now
wait for a download. Of the 10, 7 then passed, and 3 still stalled.

Not fixed: in 3 runs the seats became two, one of them a node just destroyed. In 6, a
fold or flattening never ended; in the two that were read, it met a block that was damaged on its holders.

## The last 25 of the million

On 0ac3705, 25 seeds still failed. Eight were the seats' ([group-layer.md](group-layer.md)). None of the other 17 lost data
or gave a wrong answer, and my first guess was wrong for two kinds.

**A fold met a block with no good copy (8).** It asked again for ever. There were three ways out.

- *Leave the block out.* The layer below would show through: older data, returned as current. This is now a mutant.
- *Keep the layer, and stop.* Safe, but one bad block would then block every later fold of that disk, and its space.
- *Copy the damaged stamp.* It hides what is below, and a write replaces it. This was chosen.

The catch is that copying it deletes the origin, and with it any hope. A guest's read gives up once every holder has
answered or is `Out`, which is right for an error that can be retried. A fold waits for the `Out` one too.

Reading that code found two more. A clone failed a read because of a damaged block in its base that it had itself
overwritten. And a sweep never ended if a dead writer's write and the one before it were both lost. All three had one cause:
the tally treated damage as the end of a read. It is now a version like any other, and the read decides what it means.

None of these eight runs was meant to have two losses. The simulator took rot for repaired once the guests' *newest* blocks read
back, so it struck again while the first still lay in a snapshot. It now reads every layer.

**Nobody was told.** Status showed no lost block, and `paddock scrub` said that it had repaired them. A count in each
heartbeat would have been least work, but it names no disk, and heartbeats cannot grow during an upgrade. So a node
proposes its list of the blocks that repairs left damaged, 64 at most, and status names those that every running holder
lists. The simulator checks each list against the device. That check failed at once, for another reason: **a scrub did
not see the journal.** An idle node kept its last 4 MiB there, read them from memory, and found no damage until it
restarted. A scrub now begins with a checkpoint.

**Grace was cut short (2), and seemed to be (2).** We had put all four down to the check. In two the steward was at fault: it
is not polled while an entry is in flight, so a node that came and went between two readings was charged for the time between,
at most two ticks. Only an unbroken absence counts now.

**The checks that were wrong (7).** Each has a commit that says why.

| Seeds | What happened | The check now |
| --- | --- | --- |
| 165371, 935460 | A drained node was retired, and its intent changed in the same entry. | Goes by the events, and so also covers a node that is being removed. |
| 442694, 785182 | A second holder left during the trial beside a paused node, for a cause in the storm. | Waits for goodbyes. If another node leaves even so, the trial is made once more, with no excuse. |
| 1000020713, 1000042798 | Over 120 moves, at the two a lease that the seed allowed. | Adds the set pace of the moves that were really made. |
| 1000046867 | A dead writer's write rotted on its only holder, and nobody had the disk open. | The operator opens such a disk. Three equal copies are still demanded. |

For the last, a caretaker could have swept every undrained disk. That would take the disk from each gateway that is merely
cut off, to tidy a block that no guest can read, so it was not done.

**Aimed rot.** A million seeds had failed only 659 reads as damaged. Half of all rot now picks a stored block, and in a reckless
run its other copies too. Drawing `disk attach` and `detach` found, in 2 of the first 1,000 seeds, that a caretaker's late
`Attach` made it the holder of a detached disk.

**The patrol never reached the high slots (1 in the next 620,000).** A visit waited until the last had no slot left in the
queue. But a late peer sends all of them out of the queue to wait, the next visit began, and its low slots went first. With
many slots and a lossy link a copy stayed behind for ever. The patrol now goes on from where it was.

**The million again, on 7ba35a2: 16 failures in 1,150,000, none of data.**

- *Nobody adopted a disk (10).* A tidying of the gateway had made "caretaker" and "destination of a migration" two values of one
  role, and a gateway can be both. It now asks the view whether it is the caretaker, and remembers nothing.
- *Two damaged holders kept each other busy (2).* Each began a repair when the other looked at its copy, and a repair looks at
  the other's. That starved a catch-up in one run, and cut short every patrol in the other.
- *A read waited for a hung holder (1),* on the strength of two answers that had been mended since. It now asks again.
- *The trial beside a paused node was wrong (3).* One read was of a lost block. Two operations of over 200 blocks were simply
  slow through the seed's tiny slices; those are now timed with and without the silent node.

Running the mutants showed that one no longer compiled, and that one survived: the story of the fold never let the holders
find the rot first, so the fold never met a stamp that was already marked.

## A second review

A review that had no part in it read every change to a test or check since 0ac3705, declared or not. None hides a wrong answer.

| The change | Verdict |
| --- | --- |
| Removal told from expiry by the events; rot looked for in every layer; a read or a whole zeroing may no longer fail as full | Stricter. |
| The trial beside a paused node is made again | Right. It lasts less than a lease, so the pause cannot have caused the second departure. |
| The limit grows with the pace of moves | The old limit was wrong, but this took every batch for the smallest. **Tightened** to the batches that there were. |
| The operator opens a closed disk whose dead write has rotted | Looser, and right by R8. The copies must still become equal. |
| Half of all rot is aimed at blocks | A change of load, made to find more. Pages of stamps now rot half as often. |
| The operator frees detached disks whenever the calm drags on | Too loose: a fold that could not run on a detached disk would have passed. **Tightened:** upkeep must end first. |
| One more vouch when the stores are made larger | Looser than it meant to be, since both could follow one cold start. **Tightened** to one for each. |
| The founder's log is taken only once another node has the seating | Right: until then it is a sole seat, which was always spared. It hid that a disk could be made by then, and the system was changed. Its old file is put back again, which is stricter. |
| Rot on a newcomer, and rot that an old disk brings back | Right. Both were losses that the books had missed. |
| `a_write_that_fails_for_lack_of_space_is_settled_by_the_next_read` | It needs holders that give no warning, or no write is left behind. It did not need late hedging, which is **undone**. Its mutant is still caught. |
| `a_loss_of_stamps_makes_an_epoch_so_that_earlier_answers_do_not_count` writes once first | As strict: its mutant is still caught. |
| Stories about rot restart the node first | Right. They are not about the last commit, where rot looks like a torn write. |
| The group's tests of two seats | Right, since there are never two now. The old disk is tried with four. |
| The upgrade's format, the package's link, the rig's wait for gateways | They follow the product, and assert as much or more. |
| The audit's shared steps for `forgetful_*` and `random_mix` | The same faults, waits and checks. |
| The soak keeps one snapshot open, and does not count the kernel's workers | Changed after short runs had failed, and sound: both counts were the test's or the kernel's doing, and a leaked ring still shows as a descriptor. No limit changed. A soak of a few minutes may still fail while buffers fill. |
| `a_write_left_over_in_tcp_never_lands_on_newer_data_though_the_close_is_stuck_behind_it` | New, and it fails without its fix. |
| The trial beside a paused node leaves out lost blocks, and times large operations with and without the node | Right: a read of a lost block must hear every holder. The node may still add only half a lease, and an operation that never ends still fails the run. |
| A join storm may make 11 epochs, not 4 | **Looser, on purpose:** epochs come sooner, so there are more. Each joiner's wait now has a limit too. It is no test of a fault. |
| A busy disk's story expects 4 writes, not 6 | It follows the narrower window, and is as exact. |
| The preview of a new disk waits for the third copy | Right. A write is answered at two, and the figure that is demanded is the same. |
| An old copy must be *said* to have lost data; the fold's story finds the damage first; the store's seeds run again with notes | Stricter. |
| The operator may accept a loss again | Right by R12, and narrow: only after a node was distrusted anew. |
| The clones' benchmark expects half as many reads | Right, since it now counts only those of the image. It has an upper bound too. |

**Once more, on 91157f0, with the store's and the gateway's changes for speed: 3 in 1,150,000.** All three were stalls after a
second loss, and none came from those changes.

- *A vouch had no effect (1).* A seat with a lost disk passes on, as its own mark, the newest log that it has heard of. Then the
  seat with that log lost its disk too. All three waited for an entry that nobody had, each on the word of the others, and that
  outranked the operator. Now a vouch gives that log its head start, and then ends the wait.
- *The simulator's operator accepted a loss only once (2),* and rot took more stamps afterwards. R12 rightly asked again.

## Two tests that the audit reviewed

Two tests that had had no independent check were reviewed by breaking the code under them:

| Test | Verdict |
| --- | --- |
| `paddock verify` behind lying proxies, from which zeroing had been dropped | **Weaker.** A checker that let a zeroed sector hold anything passed every test of its crate. The fault was the stale proxy's, which diverted zeroings as well as reads. It now diverts only reads, zeroing is back in all of them, and `a_lost_zeroing_is_caught` fails on that checker. |
| `a_filling_file_system_gives_a_warning_then_enospc_and_stops_no_node_as_root` | It replaced no committed test, and fails if the store ignores its file system. But it wrote the same bytes everywhere, so it could not see a lost overwrite or a misplaced write. Each piece now differs, and is read back. |

# Waits and limits that break no promise

A review of the documents and the journal listed these as suspected bugs. We judged each against the promises, by reading. None was changed. Those that do break one are [known issues](../../docs/known-issues.md).

## Waits

**A lost block holds up flattenings, fills, snapshots and removals.** Each of those would give up a drive or a version that may be the block's last good copy. The promises forbid that, and say that such a removal needs `--force`. They set no time for these jobs. Status names the block, and overwriting it ends the wait.

**A drive that cannot read a page of stamps does not get its seat back while a block of that page is lost.** That drive may have the block's only good copy, so this is the same wait. Replacing the drive also ends it.

**A damaged copy beside an absent replica holds up new snapshots.** The only good copy of an acknowledged write is then on the absent node. A snapshot must have that write, and must never change. Requests go on at once only with one failure, and this takes two.

**A blank device is read for hours.** A device that holds anything must be refused untouched, and only reading all of it shows that. It is then filled with no operator, and its slots get other copies after the grace period.

**`wait` does not succeed while the leader hears a node only one way.** It promises when it will not succeed, and to exit with 7 at its timeout. It does both.

**A stand-in and one other replica lose their data, and the slot waits for `accept-loss`.** A write of the wave may have been on only those two. With too few copies left, a slot is promised to stall until that command.

**A failed levelling waits up to eight and a half minutes for its next try.** It must first have failed for about as long, and any rejoin in the slot ends the pause. So a request still goes on once a second copy is back. After other cures, such as freed space, the slot recovers by itself, for which no time is promised.

**A client that holds scarce memory for five seconds is hung up on.** The guide to NBD promises just that. Otherwise it could stall other disks.

**An epoch waits while its gateway fetches the catalogue.** That is a few round trips, with no timeout and no failure detection in it.

## Answers to the operator

**A node lists at most 64 lost blocks.** Status then still shows `BLOCKS_LOST`, `wait` fails, and `scrub` says "or more". The others [are named](lost-blocks-beyond-the-list-are-forgotten.md) as the first are mended, so each is named before the cluster counts as sound.

**`paddock audit` fails if no running node has some entries.** It prints the rest, and no node gives another log. The entries show again when a node that has them runs. An outage may cost time.

**A cluster that is starved of processor time is reported as having no quorum.** Status must answer in about three seconds. It says so if by then it has found no leader, or could not fetch the latest events, and it names the silent voters. No process can tell a starved voter from a paused one. The runbook now names that cause.

**A node that starts slowly is reported gone.** The report names the rejoin of the process that has ended. The new process serves nothing before it has rejoined, so no running member is dropped. Nothing moves within the grace period.

## Costs

**A catch-up can copy twice what the node missed during its absence.** A fill's first pass refuses writes to the objects that it has not reached, so the drive goes on missing those. No slot moves, and only blocks that differ are copied. The doubling behind one slow link was never traced. The number of tasks is a tuning, and no promise.

**A flood that has been throttled can pass for an ordinary disk, and nobody gives way to a disk that hardly asks.** The promise orders quiet disks before busy ones, as [the guide](../../docs/limits.md#without-limits) defines those, and says that nobody gives way to an idle one.
A lane with 8 MiB of waiting writes stops giving way, since what gives way must never stop. How slow a quiet disk may get is a goal of speed.

**The state keeps a run of aliases for each roll-back.** No fault causes that, and the runs go with their layer. A leak in the nodes' memory was only suspected, on older code, and no soak has been run since.

## Not evidence of a bug

Platforms and cases that were never tested break no promise by that, and each page says what is untested. Seeds and runs that failed once on earlier designs cannot be replayed, since seeds shift with the code. Only fresh seeds and checks can show whether their causes remain.

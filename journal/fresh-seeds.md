# Seeds that nobody had run

The simulator was clean on 1,150,000 seeds, but those had been used to find its bugs. So we ran new ones, fixed what they
found, and took new ones again each time. [The table](../docs/simulator.md#a-million-seeds) has the counts.

Of the first 1,200,000, 8 failed. Seven of those were among the 320,000 with snapshots, of which we had run far fewer, so
the later rounds are mostly of that kind. Each fix has a test that failed without it.

## Wrong answers

**A displaced guest came back as a migration's destination (1001034048).** Its gateway was cut off, a caretaker took the
disk, the disk was rolled back, and a migration to that gateway began. Heard one by one, those events fence the guest. Heard
at once, they left it a *visitor*, and its waiting write landed on the new data. The story does it with no rollback, and
there the write replaced another guest's acknowledged one. A displaced guest is now fenced first, as a holder always was.

**A disk that was put back changed a snapshot (2002090312).** A dead writer's write was on one holder. That node was given
an older disk and rebuilt, the sweep heard all three and found nothing, and a snapshot was taken. Then the first disk was
put back. It was rightly distrusted, but a rebuild keeps the higher stamp, so the write spread.

| Option | Verdict |
| --- | --- |
| Sweep again after such a return. | A sweep keeps the highest stamp too, and a sealed layer gets none. |
| Lower the stamps that both sources lack. | It ends "the higher stamp wins", and cannot tell those from writes on their way. |
| Empty every distrusted slot at every return. | A restart in the middle of a rebuild would throw away what had been rebuilt. |
| Empty a disk that has missed a return. | Wrong where the other copies are lost too: that is when an operator puts a disk back. |
| **The same, but only where two others are trusted.** | Chosen, and added to R10. Such a slot is then as after a wipe. A story holds each side. |

The price is that a copy from before a restart now saves no copying, and is no help if a second holder is lost during its rebuild.

**The simulator's own (1001020894).** An acknowledged write was lost. One holder had lost its stamps, and on the other a whole
block had rotted in the last commit, whose seal was not yet durable. That [passes for a torn write](store.md#torn-or-rotten), and
the seats had restarted before logging the mark. The simulator means to leave such rot out, but judged it by one *random* loss of
power, which had kept the seal. It now judges by the one that keeps nothing. The limit is now in the promises.

## Errors that a guest need not have had

- **A migration's destination met a lone write that had rotted (2001045739),** and failed. It may now look beneath it.
- **A flattening's first copy of a block rotted, and hid the base (1003106415).** We had [known of that](full-cluster.md#figures), and
  left it. A damaged block now gives way to the base's, if that has the same stamp.

## Stalls

- **A scrub began again at the first slot each time that it was asked for (2001050128).** The same held after each restart,
  which matters more: a pass takes up to a week, so a node that reboots weekly might never have scrubbed its last slots. A pass now
  goes round from where the last stopped, and after a restart from a random slot.
- **A scrub read tables from the cache (1001137043),** and missed their rot. It now empties the cache first.
- **The steward's plans queued behind its older ones (1001123631),** until nearly all that was ordered was stale. A new plan
  now replaces one that waits. The defaults allow the same at 600 nodes, where plans come every 250 ms and epochs every 360.
- **Each notice of filled slots named all the earlier ones again (3003032304),** so slow ordering made itself slower. In the story the
  log grew by 274 bytes for each move, and now grows by 49.
- **A node with 1,000 open commands loaded snapshots for ever (3001033980).** It never saw them ordered, and sent them again. It now
  takes their outcomes from the snapshot.
- **A node knew no member that was still there (5313435).** The leader now calls on those that are `Out`, one every 2 s.
- **A read that had given up a lone write could use only half of the reserve to bury it (3003054521).** It may now use all.

## Not fixed

**Two holders were wiped, the loss was accepted, and both were full (1005036666, on ff28551).** Other slots had taken their room. They
fetched the slot again each second and never finished rebuilding it, so its reads waited. It is now a limit of promise 4.

## Slow, and not stuck

Six seeds ran out of the check's time while they were working steadily under the smallest bounds that a seed can draw.
We changed neither the system nor the limits for them, so about two seeds in a million fail like this.

| Seed | |
| --- | --- |
| 2002109761 | One move at a time, each of 0.8 s, and well over a hundred to make. |
| 1002148783, 1004000572 | A large slot, merged at 16 to 25 requests or commits a second. |
| 2003083117, 2005036378, 3005011953 | A write of some 40 blocks in slices of one, beside a paused node. Slices were still ending, one every 12 ms or so. |

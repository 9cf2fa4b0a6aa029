# A planned move opened a standby that had lost data

A tester of the mirrors' cures found it, and release 0.4.0 has it too. The standby applied the last point, lost two drives, and its operator accepted the loss. Status showed no lag, `promote` succeeded, and the guest read old data. Only the next diff would have noticed, and none follows a last point.

`promote` counted the disks, and status counted their snapshots. Both now ask `Group::flaw`, which also looks at whether the point's snapshot has lost data. The disk's own mark would not do, since an operator can acknowledge it. `promote` looks the disks up once more just before it opens them. A loss that is accepted after that leaves the open disk marked, as at any source.

The mark also stayed on a standby that had been copied anew. The runner now acknowledges the loss before a full copy. Doing that after the copy could clear the mark of a second loss. If the copy fails, the return to the damaged snapshot marks the disk again.

The demoted source's status still shows no lag, since the store has no note for such a loss.

Test: `a_standby_that_has_lost_a_write_is_not_promoted_until_it_has_been_copied_anew`.

# Changed tests: readers and migrations

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The simulator's check of errors, for `a_reader_at_the_source_does_not_become_the_writer_*` | It accepted `ReadOnly` only beside another writer of the same host, and so demanded [the bug](../bugs/reader-at-the-source-lets-a-second-vm-in.md). | It also accepts it at a migration's source that has no writer, while the destination has a claim, and nowhere else. |
| That story, while it was written | The moved guest wrote the block that the reader had read. The simulator ranks a client's requests by the generation at its admission, so it took that later write for one that the read had passed over. | The moved guest reads that block, and writes the next. |

## Review

By a review that had no part in these changes, from reading. The simulator was not run.

- **The check of errors was wrong, and is now a little weaker than it need be.** The refusal that the fix gives is right, and the old check failed it. But the new excuse goes by the system's own state alone: `has_other_writer` asks the model whether the writer still runs, and `has_writer_left` does not.
  So a source that wrongly dropped its running guest's place, and made it read-only, would be excused. It should also require that the refused client was not the source's last writer, and that the destination's claim still protects the disk.
  The first is now required, by the model's own record. The second is not: a connection stays read-only although the destination's hold expires after it was admitted.
  Another review read that change (21e5dcfe). It only narrows the excuse, by the simulator's own record of acknowledged writes. A guest that has yet to write is still excused.
  A third agrees. The check is still a little weaker than the one that was wrong, in those two cases. Either could hide a needless `ReadOnly`, and neither a wrong read or a lost write.
  Both cases are now closed. The destination's claim must have protected the disk when the connection was admitted, and its client must not be the last that the host admitted for writing, whether or not it wrote.
  A fourth reader checked that: it only adds two conditions to the excuse.
- **The story was wrongly failed, and is as strict about the bug.** `History::begin_write` voids any write of a generation below the last reader's, although this one began after the read had ended. The story still requires `ReadOnly`, the old data at both hosts, and a write by the moved guest.
  What it no longer does passed on real processes: after a restart of the source's gateway and the reader's read, the moved guest wrote that block and read it back, and the reader then got an error.

# Changed tests: readers and migrations

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The simulator's check of errors, for `a_reader_at_the_source_does_not_become_the_writer_*` | It accepted `ReadOnly` only beside another writer of the same host, and so demanded [the bug](../bugs/reader-at-the-source-lets-a-second-vm-in.md). | It also accepts it at a migration's source that has no writer, while the destination has a claim, and nowhere else. |
| That story, while it was written | The moved guest wrote the block that the reader had read. The simulator ranks a client's requests by the generation at its admission, so it took that later write for one that the read had passed over. | The moved guest reads that block, and writes the next. |

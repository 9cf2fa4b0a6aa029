# A node of 0.2.0 that returned after the format's rise raised a false alarm, or never stopped

An independent test of the upgrade found this. The node was cut off until it was out, so it did not hold the format back. It should stop once it is in reach again.

- **If it fetched a snapshot,** status showed `OTHER_HISTORY`, whose runbook wipes the node. Format 3's tables lay between the state and the term, so 0.2.0 took their count for the term, and sent that in its last messages.
  Between peers the tables now come last, where 0.2.0 ignores them. The event log keeps its order, since 0.2.0 refuses that file by its version.
- **If it fetched entries,** it got the rise and a later event in one message, which it could not decode. A message of entries now ends at a rise.

One could instead report no fork of a peer with an older format. But only voters know a peer's format, and only from its heartbeats. The cost of the fix is one more round trip in each upgrade.

`a_program_of_format_2_finds_the_term_of_a_later_format_s_snapshot_where_it_expects_that` and `no_message_has_entries_from_both_sides_of_the_format_s_rise` fail without the fixes. Both cases were also run with the real 0.2.0.

## What remains

The format now [waits for such a node](hold-on-the-format-lapses.md). So the old program meets a later format only if it joins anew, or is put back together with an earlier data folder.
A test of this fix found that 0.2.0 cannot decode a snapshot at all once a disk has a kind of access or key that only format 3 has. It then stays out, silently, until its program is replaced, and loses nothing.
A snapshot without disks would reach it, but it would install that before it stops, and might delete its blocks. So that was not built.
By its source, nothing else stops 0.2.0 but a claim that it is revoked, replaced, reverted or of another history. Each would be false, and would send the operator to the wrong runbook.

`a_node_of_release_0_2_0_with_an_empty_folder_can_decode_the_snapshot_that_would_stop_it` is expected to fail. It models the old program's decoder of a disk's access.

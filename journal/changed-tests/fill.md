# Tests that changed with the fill

The stories of drives that are put back are now in `last_copies.rs`, and those of corrupt orphans in `rotten_writes.rs`. Stories that differed in one step became tables.

| Test | Change | Why |
| --- | --- | --- |
| Those in which a drive that is put back, or a move, waited for a last good copy | The assertions that it waits are gone. Those about data are the same. | Nothing is emptied, so nothing has to wait. The old copy stays instead. |
| `a_damaged_block_is_never_returned_and_is_repaired` | One more write precedes the corruption. | The damage hit the last commit, which looks torn. |
| The stories of rebuilds of stamps alone, in `full_cluster.rs` | Reads stall until space is freed or the loss is accepted. A holder that was given up changes no block, where it used to bring data back. | A fill that does not fit waits. This gives up availability in a full cluster for the data that such rebuilds lost. |
| `a_write_that_unverified_drives_acknowledged_stays_beneath_a_corrupt_orphan` | The read gives `EIO` until `disk recover`. It used to succeed. | Witnesses are gone. The data is kept beneath the mark. |
| Those in which a drive that was being rebuilt acknowledged a write | It stores the write, and two seats acknowledge it. | An incoming drive has no seat. |
| Those in `unreadable_stamps.rs` | They wait for the page to be found unreadable, and not for distrust. None accepts a loss. | The seat is levelled away and filled. |
| `a_seat_with_an_unreadable_page_is_levelled_away_…`, in membership | It expects a levelling, and not a lost seat. | The same. |
| The store's tests of `GiveUpUnreadable` | They test a `Replace` of the whole object. | The operation is gone. |
| The story of a catch-up on stamps, and that of a node that an acceptance has removed | They hold the reports of levellings back. | The levelling ended before the state that they examine. |
| The story of a forged mark on an incoming drive | Deleted. | A fill replaces whatever the drive had. |
| `a_fill_that_spans_a_handover_…` | It no longer waits for the drive to be emptied. | It is not. |
| The simulator's check for needless moves | It passes over levellings, and fills of a seat's own drive. | They move nothing. |
| `zeroed_and_deleted_data_leaves_the_device` | It drops the slots after it has assigned them. | An assignment no longer empties a slot. |
| The mutant `full_old_copy_holds_requests` | Replaced by `old_copy_without_space_holds_requests`. | It no longer makes a request hang, since a comparison that does not fit releases them. |

## Checked by a second reader

These verdicts are model-labelled. The tables in `last_copies.rs` keep the faults and the assertions about data of the stories that they replace.

- `a_write_that_unverified_drives_acknowledged_stays_beneath_a_corrupt_orphan` is weaker by design. The block gives `EIO` where it gave the data, and `disk recover` returns the acknowledged write. The known issues now list that.
- The stories of `full_cluster.rs` are weaker by design. Those of resyncs that do not fit need a second `accept-loss`, and a holder that was given up brings nothing back. The changelog now says the latter.
- The story of a forged mark on an incoming drive keeps its other faults in `an_old_copy_stays_while_its_drive_fails_to_read…`.
- The rest are as strict.

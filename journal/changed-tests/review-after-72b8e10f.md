# A review of the tests that changed from 72b8e10f to a5422b00

A reader who had written none of the changes went through the diffs of existing tests, mutants and models, and ran none of them. None was weakened without cause.

| What | Verdict |
| --- | --- |
| [Three tests of the store, and its random tests](outranked-writes.md) | Stricter. Each demands an exact result, and still checks the data. The two orders of equal stamps are compared as before. |
| The reverted gateway's expected failure | Stricter. The same setup must now pass, and what remains of the bug has an expected failure of its own. |
| `the_successor_of_a_reverted_gateway_stops_too` | Moved, and the same. |
| The mutant `reply_before_sync` | The same edit. |
| The wire's sample replies | One more, and every reply that means "done" has a signature. |
| The model of a succession | The same search, moved to a file that two models share. |
| The model of one writer | Stricter. It keeps a standby after its source has ended, as the product does. |
| [Ceph's diffs](ceph-s-diffs-do-not-grow-a-disk.md) | As strict, for a command that now refuses more. The same checksums are compared. |
| [A Proxmox volume after a reboot](proxmox-after-a-reboot.md) | As strict. The pattern matches one line only, so a mapping's token beside the VM's would fail. The old demand follows the deactivation. |
| `assert_opens_whole` | The same for formats 2 and 3. Only a backup of format 4 must come back without being private. |
| The script that makes the archives | Only the new archive gets less data. No old archive has changed. |
| The transcript of the help | One line's wording. |
| The audit's list of promises | No entry is dropped. Many have further exceptions; this review did not hold those against the product. |

The other changed files only gained tests or helpers.

## Two later changes

- **`a_write_after_a_growth_that_was_given_up_is_exported_also_from_a_store_that_lies_apart`** no longer demands that each drive which is set aside has the write. That demand was wrong: [a store records a growth](../../core/replica/src/reliance.rs) before it takes the write, and the record alone costs it its seats.
  At least two drives must still have the write, each of those must be set aside, and the export must have its bytes. The test no longer notices a third drive that is set aside for no reason.
- **The S3 server's ports** are now reserved, and are released after its process has ended. No assertion has changed.

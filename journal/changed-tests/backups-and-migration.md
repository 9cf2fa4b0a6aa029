# Changed tests: backups, snapshots and migration

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *membership* `a_destination_that_only_opens_never_gets_the_disk_even_while_the_source_is_absent` | It took a refused attachment as the sign that the disk had not moved. A destination may now attach the disk of an absent source, in order to settle its reads. | It asserts that the source still owns the disk after that attachment, and that cancelling the migration fences the destination. |
| The transcript `disks` | A disk's JSON has the new field `unfinished`. | Nothing else in it changed. |
| *sim* `a_snapshot_is_usable_while_a_replica_is_away_and_is_reconciled_once_it_returns`, now `..._usable_on_its_own_host_...` | It required another host to read an unreconciled snapshot while a replica was away, which is the bug. | It reads the clone on the host that wrote the snapshot. `a_block_that_a_gateway_hides_on_a_replica_that_then_reboots_does_not_change_another_host_s_clone` checks the other host. |
| *sim* `a_write_that_a_gateway_hides_on_one_replica_cannot_change_a_snapshot_later`, `different_data_under_one_stamp_cannot_change_a_snapshot_later` | Their shared helper waited for a read while it held the reconciliation up. That read now waits for the reconciliation. | The read still begins before the reconciliation, has time to be answered wrongly, and must agree with later reads from every pair of replicas. |

## Review

| Change | Verdict |
| --- | --- |
| `a_destination_that_only_opens_never_gets_the_disk_...` | As strict about who owns the disk. The refusal beside a connected source is still checked by `the_first_write_moves_the_disk_for_good_...`. |
| The transcript `disks` | One added line. |
| `a_snapshot_is_usable_on_its_own_host_...` | Right. The wait on another host has a story of its own, which fails under both of its mutants. |
| The helper of the two stories of forgeries | As strict: the first read has longer than the former 40 ms in which to go wrong. |
| `a_snapshot_is_taken_although_its_disk_s_gateway_stays_reported_gone`, not listed above | An expected failure that was staged anew. It still fails at its stated assertion. |
| The simulator's and the audit's allowances for a destination's reads, not listed above | Removed, so both are stricter. |
| The outside script of the gateway that never said hello | Only its encoding changed. It passed if its attachment was refused, as it would be after any further change of the encoding. It now calls that unclear. It shows the bug when the fix is taken out. |
| The outside scripts that forge a snapshot's blocks and damage | A write's encoding has since gained a field, which their helper now sends. Nothing else changed, and both pass. |

The review changed two of the simulator's checks:

| Check | Why it changed | What is as strict now |
| --- | --- | --- |
| A late command hits no guest that its caller did not know of | Two seeds failed with a late eviction. The check looked at the state before the whole entry, and so counted a claim that an earlier event of that entry had ended. The failing entry was not in the trace, so this was found by elimination: an eviction is refused if any claim that it would hit is newer than its caller saw. | It looks at the state just before the command, and so also sees claims that begin in the same entry. |
| No fault reaches a guest as an error | A migration's source now fails a waiting write whose connection has ended. | `Fenced` is excused only for a write whose connection no longer exists, so that no guest gets the answer. |

A second review checked those two:

- **The late command: confirmed by a trace of seed 511.** The failing entry begins with the host's empty list of clients, which releases the claim that the caller had not seen. The eviction comes seven proposals later, and hits nobody.
  The other seed was not traced.
- **The fenced write was less strict, and is mended.** It was excused on any disk. It now is only while another host has the disk open as a migration's destination.

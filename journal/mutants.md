**Superseded in part by [the long checks](long-checks.md).** That entry has a later run of all mutants.

# The mutants that survived

[The mutants](../docs/simulator.md#mutants) were applied one at a time, in the test profile, and each one's own story was run. No seeds were run. There were two runs.

## The last run

All 392 were tried at a1078199. Seven survived, and **all of those are caught now.** None showed a bug, and no core has changed. Two mutants were added, which makes 394.
After these changes we tried only the nine that are named here, and the three others that share the last five survivors' stories.

| Mutant | Why it survived | Now |
| --- | --- | --- |
| `voters_keep_only_the_latest_watermark` | A voter reads that watermark in a second place. | The mutant breaks it where it is computed. |
| `boot_not_logged` | The voters' notes of what they have heard outlast a kill, and gave the drive away. | The story deletes the notes. |
| `old_drive_beside_exclusion_unnoticed`, `forced_quorum_hides_old_drive` | The notes outlast a loss of power too, and gave both old drives away. | The stories delete the notes. Each mutant then loses an acknowledged write. |
| `hidden_copy_makes_an_orphan` | A read that undoes an orphan write also reads the layers beneath, and so finds the hidden copy. | We found no wrong answer that only the first guard prevents. It does save writing the sealed block again, which the story checks. `hidden_copy_is_undone_to_an_older_one` removes both guards, and reads old data. |
| `left_out_copy_unchecked` | A store repairs a block only with the data that it had. So the other data no longer spread to the two replicas that the story looked at, but a read still returned it. | The story looks at the third replica too. |
| `repair_takes_unconfirmed_copy` | The same guard in the store refuses each copy that a checksum refutes. | The mutant takes a copy that no checksum can confirm, which the store cannot refuse, and names the story of that case. `repair_takes_refuted_copy` is its old edit, without the store's guard too. |

## The run before

Of 355, 291 were tried at 954372a8, and the other 64 at 81323db2, whose cores are the same. Sixteen survived, and one no longer compiled. **All of those are caught now.**
None showed a bug, and no mechanism was deleted.

### A later fix guarded the story's case a second time

Each of these now has a story in which only the broken mechanism stands in the way.

| Mutant | The second guard | What only the mechanism itself guards |
| --- | --- | --- |
| `new_link_served_at_once` | A read also waits for a heartbeat after the entry that gave its gateway the disk. | The writer reads its own write, after others' writes have made up for the revert. |
| `heartbeat_not_hastened` | That wait hastens a heartbeat too. | A new link while the log stands still. |
| `reverted_process_keeps_running` | A process stops when the log shows a successor. | It hears nothing of the log. |
| `voters_keep_only_the_latest_watermark` | The next process compares its predecessor's trail. | A loss of power takes the trail. |
| `survey_teaches_no_newcomer` | A voter adopts the boots in the replies once it has recovered. | The replaced host's reply must not count before then. The voter would lose an entry that it committed with the new host. |
| `check_precedes_record_of_departure` | The voters log no exclusion before they have heard of the record. | We found no wrong answer that only the replica's wait prevents, so the story asks the replica itself. `exclusion_precedes_record_of_departure` removes both guards. |
| `hang_ups_release_a_claim` | A connection that has outlived a newer one that broke counts as broken. | The guest closed the newer one itself. `hang_ups_on_all_connections_release_a_claim` removes both guards. |
| `coalesce_prunes_nothing` | A store lends space for eight steps. | A coalesce of more steps than that. |
| `discard_fails_without_overflow_area` | The first write after a snapshot waits for the store's record. | A later discard, in an object that has no table yet. |
| `last_close_keeps_disk` | A gateway notices that the client's process has ended. | The process goes on. |

### The story no longer reached its case

| Mutant | Why | Now |
| --- | --- | --- |
| `reads_overtake_admitted_writes` | A simulated node whose drive hangs sends no heartbeat, and so serves no new link. | The drive is only slow. |
| `one_gateway_fills_the_store` | The same. | The links are in use before the drive hangs. |
| `lease_renewed_after_report` | The race depends on how the voters' heartbeats lie to the node's, which the story left to chance. | A second story sets that. |
| `disk_changes_worker` | The only two connections that wrote shared a worker even so. | A third one writes. |
| `hang_up_proves_stop` | No closed link enters the voter-recovery rule any more. | It still ends a rejoining voter's wait for watermarks, and a new story shows that. |

### The mutant no longer fitted

- `unclean_read_skips_incoming_replica` broke a function that no longer decides about restamps, and now breaks the one that does. Its old edit is kept as `transfer_skips_incoming_replica`, with a new story.
- `corrupt_copy_undone_after_drive_rollback` called a function that is gone.

## What is left

The tests check only that each mutant's text is found and that its story exists. They do not notice a mutant that survives or no longer compiles. Only `cargo sim-mutants` does.

# A review of the tests that changed after 6ed6efde, and that no entry lists

An independent reader went through the changes to tests, mutants, fuzzers, the simulator and the benchmarks' verdicts, and ran nothing. The listed changes have their reviews in their own entries.

## Weaker for a while

| What | The change | What restores it |
| --- | --- | --- |
| The mutant `slices_are_answered_out_of_order` | It came to break both the order of a whole answer and the place of each piece, so its story caught it if either path was tested. | One mutant for each edit. That is done, in 1db441c4. |
| `paddock-bench summary` | It used to say on how many hosts a load had failed or was cut short. Its rewrite left such a load out, and passed even if no load had ended. | Demanding a verdict for each load that has begun. That is done, in 7bd0dda5. |
| `one_host_s_return_takes_few_epochs_at_the_pace_of_a_thousand_nodes` | Its mutant survived. The returning host's resyncs were then capped, where its links had been delayed, and the story allowed six epochs in place of three. | Playing both cases, each with its own limit. That is done, in f38d77bd. |

## As strict

| What | The change |
| --- | --- |
| `paddock-bench failures --full` | Each filler disk uses eight slots in place of one, so the drives fill evenly. That is [an easier workload](../unplanned-stand-ins.md), and the old one was refused its wave. Figures from before and after do not compare. |
| `paddock-bench failures` | A request may wait longer before it counts as an error, but only in a run with the new blackout. |
| The mutant `page_reused_before_checkpoint` | It also removes a new shortcut that would hide its fault. |
| The mutant `reverted_process_keeps_running` | It also removes the revert check's guard, which has two mutants of its own. |
| Other mutants | Their edits follow code that has moved or was renamed, or break the same rule without changing a constant. |
| The simulator's check of the catalogue | Two new commands may remove a snapshot: `ExpireSnapshot` the one that it names, and `SetMirrorMark` a mirror's other points. |
| Its checks of moves and of convergence | A change of pool excuses a move, and each pool needs its own three zones. |
| Its check of exits | A gateway that a story has reverted may stop for that reason. |
| Its gateways | Every other client gets a large read in pieces, which must leave no gap and must not overlap. |
| The model's `no_run_fails_while_every_rule_is_kept` | It must also reach operations that end under an old epoch. |
| `frames_come_out_as_they_went_in_however_the_stream_is_cut` | It has more frames, and also sends between them. |
| `remembering_targets_changes_no_answer`, and the tests of the map of slots | They cover the slots of all pools. |
| The loop of the devices' tests | It also goes round while the driver has finished work. |
| The web page's tests | They look for "shut down" in place of "said goodbye", and for a link around a disk's name. |
| The tests of S3 | Their proxy has a file of its own. |

# The long checks before format 2

## Mutants

The mutants had not run together since [there were 392](mutants.md), before seats, excerpts and the page store. A test showed that each edit still found its code, but not that it compiled or that its story still failed.

### Three ways to run them

| Design | Time | What held it back |
| --- | --- | --- |
| An optimised build for each, in turn | Hours | The builds |
| Unoptimised builds in four copies (the commit "Build mutants without optimisation, side by side") | 41 mutants in 27 minutes, on a busy machine | The builds, and some stories that took minutes |
| One build, with a switch for each mutant | 439 in about 6 minutes | Twelve edits lay outside a body that can be copied, such as in a constant |

We chose the switches. Eleven of the twelve now edit the place of use. `reads_overtake_admitted_writes` adds a field, and still needs a build of its own.

The first run with switches found three mutants that no longer compiled, and left 25 survivors. The one with its own build survived too.
Before those, `epochs_put_stalled_reads_first` had needed a slow link: a write then waits at most 0.5 s, and 4.5 s with the mutant.

### The survivors

None showed a bug, no core has changed, and no mutant was deleted.
At the commit "Sharpen the stories whose mutants survived", **all 458 mutants are caught,** in 4 minutes on 8 threads with warm dependencies. No seeds were run on them.

**A later guard hid the broken one.** In each case the first guard still has work that the second does not do.

| Mutant | What hid it | What catches it now |
| --- | --- | --- |
| `any_gateway_declares_disk_clean` | A disk that changes hosts is unclean in any case. | The disk returns to the fenced host, whose write then appears. |
| `unreconciled_rollback_read` | The same. | The reader's host has the disk before the roll-back too. A forgery then appears between two reads. |
| `reads_served_before_catch_up` | After four minutes the drive has lost its seat, and the fill rule holds the read. | The drive keeps its seat, and answers with old data. |
| `old_copy_answers_uncompared` | The catch-up rule holds the read while all resyncs are held. So these two mutants hid each other. | Only data is held. The catch-up needs none, and the orphan write shows. |
| `stalled_reads_are_not_withdrawn` | A read that cannot be withdrawn ends with a new generation. | The mutant removes both ways. The old edit is `stalled_read_costs_a_generation`, and the story watches the generation. |
| `switch_over_is_not_withdrawn` | A guest that has ended takes its request along with its key. | An existing story, whose guest only loses its connection. |
| `corrupt_repair_ignored` | The read's own checksum has vouched for the data. A story cannot flip a bit in the gateway's memory after that. | The read must fetch its data again. |
| `emptied_group_still_exists` | The store sums the object up anew, if it can read the leaf before. | That leaf is unreadable. Our first two tests made it so too late. |
| `reads_overtake_admitted_writes` | The slow replica was late, so the read restamped its block. | A second run, with a gateway that waits for it. |

**The story no longer reached its fault.**

| Mutant | Why | What catches it now |
| --- | --- | --- |
| `coalesce_drops_data_beneath`, `coalesce_skips_corrupt_block`, `coalesce_gives_up_corrupt_block` | They broke a gateway's transfer, but each drive now coalesces by itself. | They are named `flattening_...`, and have stories of flattenings, as has `transfer_skips_incoming_replica`. |
| The first two of those names, now for edits of the store's merge | Their stories waited for the disk's background jobs, which no longer include the merge. | The stories wait until `is_coalescing` is false. |
| `report_outlives_its_name` | The story held back the request for an excerpt, so no report was made. | A second run lets the excerpt through. |
| `successor_logs_an_unserved_rejoin` | None of 39 kills fell between the drive's record and the note. | The drive comes from a twin cluster that ran a moment longer. |
| `merged_write_lacks_the_others` | Two halves cover their block, which then needs no read. | Quarters. An acknowledged write is lost. |
| `disk_changes_worker` | With two workers, every connection still landed on the same one. | Three and five workers too. An acknowledged write is lost. |
| `lost_pages_count_as_slow` | A disk's growth makes no epoch. | The story asks for one. |

**The story looked only at the end, by which time the harm was gone or had not come.** These three now assert the rule itself, and show no wrong answer to a guest.

| Mutant | What catches it now |
| --- | --- |
| `copy_gets_new_tag` | The drive never has the flipped bit. |
| `claim_is_released_before_its_last_write` | The claim stands while the write is held. |
| `boot_not_logged` | The node answers no read before the log has its boot. The mutant now spares writes, which have their own. |

**The broken code was slower, but not by enough under the story's load.** Each keeps its old load and limit, and gains a case.

| Mutant | Old load: sound, broken | New case | Sound, broken |
| --- | --- | --- | --- |
| `resends_into_slow_link` | 177 writes, 194 | One write at a time, without epochs | 299 writes in 30 s, 222 |
| `slow_start_ends_while_its_waiters_wake` | 105 writes, 92 | Twice the depth | 51, 0 |
| `repeats_keep_their_place` | A wait of 0.15 s, 1.0 s | A slow link | 0.4 s, over 14 s |
| `reports_pile_up` | Traffic grows by 4%, 30% | Half the rate, measured from earlier | 35%, 228% |
| `small_answers_hide_overtaken_pages` | 17.4 s, 17.4 s | Only pages are slow, and hints cause small queries | It ends within 10 s, it does not |

For the last, 32 mixes of link rates and timers never made the broken code even a third slower. Our first story with slow pages missed it too, since the drive soon had no small queries left to make.
The first row shows a cost of the rule: at depth 8, with as many epochs as the leader allows, holding repeats back ends 9% fewer writes.

## 100,000 fresh seeds

Of the seeds from 6,000,000, on the cores of ba4d5b32, 91,765 passed, 8,222 were checked in part, 5 lost a write from both drives, and 8 failed.

| Seeds | Cause |
| --- | --- |
| 6043966 | Block status showed a hole where a write had been acknowledged. Both drives that had it went back unnoticed, which is a stated limit. The simulator counts that apart only for reads of data, and is unchanged. |
| 6000318, 6034712, 6049699, 6097530 | [The check was wrong](changed-tests/moves-after-a-second-drive.md). All four pass with the mended one. |
| 6043525 | A write waits beside a lost seat and a full stand-in. That is an open bug. |
| 6081716 | A read waits for space for its repair, while a slot has a stand-in and two unverified seats. It was not traced further. |
| 6020749 | Of three voters, one lost power before another had ever voted, so they wait for `force-quorum`. |

## The last whole run of the tests

Two tests failed. One showed that a repeated `disk apply` had got another error code, so the code was put back. The other counted 17 jobs of `transports`, which now has 18.

## Six mutants that had come to survive

Each was hidden by a second guard, and none showed a bug. The two of flattenings were hidden by the search for old copies, the offered entries by a process's doubt after its lease, and the late notice of a move by the leader, which drops stale proposals.
The needless refusal was hidden because a silent drive is now waited for. Those five mutants now take out both guards. The newcomer that is not passed on is caught by another story.

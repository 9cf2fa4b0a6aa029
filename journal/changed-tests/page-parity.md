# Tests that changed because a commit has page parity

| Test | Why it would fail, or prove nothing | What it does now |
| --- | --- | --- |
| the log's tests with seeds | They ran only on plain stores. | Each runs its old seeds as before, and as many with page parity. Those that asked for the sealed commits ask for the safe ones. That is the same in a plain store, and stricter with parity. |
| `a_torn_commit_does_not_pass_off_another_guest_s_data_as_its_own` | Parity rebuilds its one missing page, and the commit counts. | It asks the same of a plain store, and of an encrypted one with two pages missing. With one missing it asks for the new data. |
| `right_although_corruption_of_the_last_commit_passes_for_a_torn_write` | One bad page no longer passes for tearing. | It corrupts the commit's frame too. Its assertions are the same. |
| `a_block_is_written_once` | A lone block in an encrypted store takes four pages, and not three. | A plain store keeps the limit of 13 KiB. **An encrypted one has 17.** |
| `a_badly_corrupted_store_starts_returns_no_wrong_data_and_works_again` | It spared the last seal, and a lone small commit now has none. | It spares the last frame, whichever kind that is. |
| the conformance suite's tests with seeds | | Their settings draw one more number, for how much a frame carries. So each seed has another workload. |
| stories and the other tests of the engine | Many damage a block's page right after its write, which the copy in the ring would hide. | Their frames have parity and carry no data. The simulator's seeds, real processes and the tests in `carried` use the default. |
| those with real processes that call `damage` | A start repairs a block of which the ring has a copy. | The helper first waits until the ring has none. |
| `freezes_until_undone`, for two tests of `faults::drives::displaced` | It looked for a new block on its own page alone. | It looks in the ring too, both where the block must be and where it must not. |

## Review

An independent review, whose verdicts are model-labelled, compared the tests of the log, the engine, the simulator's set-up and the displaced drives with their former versions. They are as strict as before, but for three.

- `a_block_is_written_once` is **weaker** for encrypted stores, as the table says. That is the design's cost.
- The conformance suite's seeds have new workloads, so an old seed no longer replays what it once found.
- The stories, and the engine's tests outside `carried` and the seeds, never carry data in a frame, which real stores do. Faults that are aimed at such data rest on those two and on real processes.

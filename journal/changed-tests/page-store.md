# The conformance suite, on the page store

The suite was written beside the extent engine. These tests assumed its layout, and failed on the page store for that reason.
Every other test runs on both engines unchanged.

| Test | What it assumed | What changed |
| --- | --- | --- |
| `stamps_without_data_count_against_the_capacity` | That 20,000 objects with one zeroed block each fill 8 MiB. The page store needs less for each, and was not full by then. | The search for the refusal goes on to 100,000 objects. The assertions are the same. |
| `a_badly_corrupted_store_starts_returns_no_wrong_data_and_works_again` | That the page which seals the last commit, and which the test spares, has a fixed place. | The engine is asked where it is. For the page store it is the last frame of the ring. |
| `stamps_without_data_count_against_the_file_system`, `a_store_is_full_before_its_file_system_is_and_grows_again_with_it`, `heavy_overwriting_on_a_full_file_system_leaves_enough_overflow_space_to_delete` | A sparse file, whose driver reports the free space and keeps an overflow area. | They run on the extent engine alone. `core/page-store/tests/engine/space.rs` has tests with the same faults, in which the file system really refuses space. |
| `zeroed_and_deleted_data_leaves_the_device` | That a file shrinks. | The same, on a block device, which is told to discard. |

Three more tests failed while the log sealed an idle commit only after 100 ms, since one bad page then made an answered commit look
torn. The tests stayed as they were, and the log now seals at once.

The seeds with merges run only on an engine that merges. One of them (5000000013, of `a_page_of_data_that_some_starts_cannot_read_loses_nothing`)
failed when they ran on the extent engine too, without merges. That engine's `Prune` keeps a block that a read has found damaged, and the
model frees it. Nothing is lost. The page store frees such a block if the other layer has a sound copy or a higher version.

//! The tests that every store engine must pass: durability, loss of power, torn writes, bit rot, failed reads
//! and space.
//!
//! They use an engine only through [`BlockStore`](paddock_store_api::BlockStore), run it on a simulated
//! device, and compare it with a [`model`]. To run them, implement [`Engine`] in the engine's own tests, and
//! call `conformance_tests!(MyEngine)`. [`mod@bench`] and [`model`] are public so that an engine can use them
//! to test its layout too.

pub mod bench;
mod corruption;
mod crashes;
mod engine;
mod marks;
mod merges;
pub mod model;
mod operations;
mod races;
mod read_errors;
mod seeds;
mod space;
mod tags;
mod workload;

pub use corruption::corrupt_page;
pub use engine::{Engine, Inspected, InspectedObject};
pub use races::{begin_slow_read, one_block};
pub use read_errors::Flaky;
pub use seeds::for_seeds;

/// Lists the suite. The test functions are private, so one that is missing here is reported as dead code.
macro_rules! suite {
    ($($module:ident::$test:ident,)*) => {
        #[doc(hidden)]
        pub mod tests {
            $(pub fn $test<E: crate::Engine>() {
                crate::$module::$test::<E>();
            })*
        }

        /// Defines a `#[test]` for each test of the suite, on the given [`Engine`].
        #[macro_export]
        macro_rules! conformance_tests {
            ($engine:ty) => {
                $(#[test]
                fn $test() {
                    $crate::tests::$test::<$engine>();
                })*
            };
        }
    };
}

suite! {
    races::background_work_does_not_write_under_a_slow_read,
    races::damage_found_late_does_not_mark_a_newer_write_as_damaged,
    races::recovering_a_zero_write_does_not_erase_a_later_write,
    corruption::a_flipped_bit_costs_at_most_one_block_and_never_a_stamp,
    corruption::a_corrupt_or_misplaced_page_costs_at_most_one_slot,
    corruption::a_badly_corrupted_store_starts_returns_no_wrong_data_and_works_again,
    corruption::corruption_under_a_running_store_never_reaches_a_reader,
    crashes::no_crash_loses_an_answered_operation_or_splits_a_block_from_its_stamp,
    crashes::a_crash_and_a_corrupt_page_together_lose_no_stamp_silently,
    read_errors::an_unreadable_page_costs_none_of_the_blocks_that_were_read_with_it,
    read_errors::a_read_tells_an_unreadable_block_from_a_corrupt_one,
    read_errors::a_damaged_block_is_sound_again_once_its_bytes_can_be_read,
    read_errors::a_drive_that_fails_all_reads_for_an_hour_costs_no_stamp,
    read_errors::reads_that_fail_now_and_then_lose_nothing,
    read_errors::a_page_of_data_that_some_starts_cannot_read_loses_nothing,
    read_errors::reads_that_fail_on_and_off_during_starts_lose_nothing_silently,
    read_errors::a_store_that_cannot_be_read_is_neither_formatted_nor_cut_short,
    operations::what_is_submitted_together_shares_one_commit,
    operations::nobody_hears_of_a_write_before_it_is_durable,
    operations::restarts_and_checkpoints_leave_the_watermark_alone,
    operations::what_a_store_can_prove_outlasts_restarts_and_checkpoints_until_its_next_boot,
    operations::a_read_through_many_layers_follows_every_change_below_the_top,
    operations::metadata_stays_small_and_complete_however_long_the_store_runs,
    operations::a_damaged_block_keeps_its_stamp_until_a_good_copy_replaces_it,
    operations::a_replacement_lowers_blocks_and_can_remove_their_object,
    operations::a_foreign_device_is_refused_untouched,
    operations::formatting_can_be_cut_short_anywhere,
    operations::a_gateway_s_flood_of_reads_delays_neither_a_commit_nor_another_gateway_s_read,
    marks::what_a_mark_replaces_stays_beneath_it_until_data_replaces_both,
    marks::a_read_beneath_marks_finds_the_highest_older_version_in_any_layer,
    marks::bytes_that_were_unreadable_when_their_mark_came_are_kept_and_checked,
    tags::new_data_gets_its_tag_and_a_copy_keeps_it_in_any_layer_and_slot,
    tags::data_that_has_changed_on_its_way_is_refused_whole,
    tags::of_two_writes_under_one_stamp_the_same_one_wins_in_either_order,
    space::stamps_without_data_count_against_the_capacity,
    space::one_gateway_s_reservations_leave_most_of_the_free_space_to_the_others,
    space::abandoned_writes_reserve_space_for_their_blocks_only_once,
    space::a_gateway_that_claims_the_reserve_for_every_write_leaves_a_quarter_of_it,
    space::a_full_store_still_overwrites_writes_back_zeroes_and_deletes,
    space::reserved_space_goes_to_no_other_write_until_it_is_released_or_expires,
    space::an_object_shows_in_one_of_its_layers_however_the_steps_of_its_coalesce_interleave,
    space::discarding_a_whole_disk_takes_next_to_no_space,
    merges::a_merge_keeps_each_block_s_higher_version_and_frees_the_other,
    merges::a_merge_neither_reads_nor_writes_data,
    merges::a_full_store_merges,
    merges::a_merge_keeps_the_best_data_beneath_a_mark,
    merges::an_object_shows_in_exactly_one_layer_until_and_after_its_merge_is_durable,
    merges::a_merge_records_the_entry_that_it_relies_on,
}

//! A bounded number of seeded runs. `cargo sim` runs as many as there is time for.

use std::cell::RefCell;
use std::io::{self, Write};
use std::rc::Rc;
use std::thread;

use clap::ValueEnum;
use paddock_sim::{Aim, Detail, Fault, Feature, Features, Totals, Trace, Work, run, run_aimed};
use strum::IntoEnumIterator;

const SEEDS: u64 = 400;

/// Runs the first `count` seeds that draw all of `features`, whatever else they draw.
fn run_all(features: &[Feature], count: u64) -> Totals {
    run_all_aimed(features, None, count)
}

fn run_all_aimed(features: &[Feature], aim: Option<Aim>, count: u64) -> Totals {
    let seeds = (0..).filter(|&seed| Features::of(seed).has_all(features));
    let seeds = Vec::from_iter(seeds.take(count.try_into().unwrap()));
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let share = |first| {
        Vec::from_iter(seeds.iter().skip(first).step_by(threads).map(|&seed| run_aimed(seed, aim, None)))
    };
    let outcomes: Vec<_> = thread::scope(|scope| {
        let shares: Vec<_> = (0..threads).map(|first| scope.spawn(move || share(first))).collect();
        shares.into_iter().flat_map(|share| share.join().unwrap()).collect()
    });
    let mut totals = Totals::default();
    for outcome in outcomes {
        totals += outcome.unwrap_or_else(|failure| panic!("{failure}"));
    }
    totals
}

#[test]
fn snapshots_clones_and_migrations_keep_their_contents_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::Snapshots], SEEDS);
    for work in [
        Work::Snapshots,
        Work::SnapshotsRestored,
        Work::Clones,
        Work::Transfers,
        Work::Migrations,
        Work::AccessChanges,
    ] {
        assert!(totals.work[&work] > SEEDS / 8, "too few {work:?}");
    }
}

#[test]
fn two_pools_keep_their_copies_apart_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::Pools, Feature::Snapshots], SEEDS / 4);
    assert!(totals.faults[&Fault::PoolChange] > SEEDS / 16);
    for work in [Work::DisksInSecondPool, Work::ClonesAcrossPools] {
        assert!(totals.work[&work] > SEEDS / 50, "too few {work:?}");
    }
}

#[test]
fn single_drives_fail_and_change_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::ManyDrives], SEEDS / 2);
    assert!(totals.work[&Work::DriveFailures] > SEEDS / 16);
    assert!(totals.work[&Work::Conversions] > SEEDS / 50);
    for fault in [Fault::BrokenDrive, Fault::StuckDrive, Fault::ExchangedDrive, Fault::DriveChange] {
        assert!(totals.faults[&fault] > SEEDS / 16, "too few {fault:?}");
    }
}

#[test]
fn guests_that_reconnect_never_find_their_disks_changed_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::Reconnection], SEEDS);
    for work in [
        Work::Reconnections,
        Work::RequestsSentAgain,
        Work::Inspections,
        Work::GuestsKeptOut,
        Work::GuestsMigrated,
        Work::LateWrites,
    ] {
        assert!(totals.work[&work] > SEEDS / 20, "too few {work:?}");
    }
}

#[test]
fn imports_and_diffs_take_effect_whole_or_not_at_all_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::Copies], SEEDS / 4);
    for work in [Work::CopiesFinished, Work::CopiesKilled, Work::CopyLoadReads] {
        assert!(totals.work[&work] > SEEDS / 16, "too few {work:?}");
    }
}

#[test]
fn limits_hold_and_disks_that_are_throttled_keep_every_promise_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::Limits, Feature::SmallScheduler], SEEDS);
    for work in [Work::RequestsUnderLimits, Work::RequestsThrottled] {
        assert!(totals.work[&work] > SEEDS, "too few {work:?}");
    }
}

#[test]
fn a_full_cluster_stays_readable_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::SmallStores], SEEDS);
    for work in [Work::FailedAsFull, Work::FullStoreTrials] {
        assert!(totals.work[&work] > SEEDS / 2, "too few {work:?}");
    }
    // These stores have a reserve of a block or two.
    assert!(totals.work.get(&Work::StallsForSpace).is_none_or(|&stalls| stalls < SEEDS / 20));
}

#[test]
fn nodes_whose_file_systems_fill_keep_running_and_keep_every_promise_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::FullDrives], SEEDS);
    assert!(totals.faults[&Fault::FullDrive] > SEEDS / 4, "too few file systems have filled");
    for work in [Work::FailedAsFull, Work::FullStoreTrials] {
        assert!(totals.work[&work] > SEEDS / 2, "too few {work:?}");
    }
}

#[test]
fn stand_ins_keep_every_promise_through_every_kind_of_fault() {
    let totals = run_all(&[Feature::Waves], SEEDS);
    for work in [Work::StandIns, Work::Reliefs] {
        assert!(totals.work[&work] > SEEDS, "too few {work:?}");
    }
}

#[test]
fn objects_that_are_overwritten_in_order_keep_every_promise_through_every_kind_of_fault() {
    run_all(&[Feature::Streams], SEEDS / 10);
}

#[test]
fn every_promise_holds_through_every_kind_of_fault() {
    let totals = run_all(&[], SEEDS);

    // A run that has lost a write from both drives has not passed, and only a rare coincidence may do that.
    let lost_twice = totals.lost_twice_seeds.len() as u64;
    assert_eq!(totals.passed + lost_twice, SEEDS);
    assert!(lost_twice <= SEEDS / 50, "{:?} lost a write twice", totals.lost_twice_seeds);
    assert!(totals.work[&Work::UnnoticedRollbacks] > SEEDS / 8);
    for work in [Work::FormatRises, Work::PrivateDisks] {
        assert!(totals.work[&work] > SEEDS / 32, "too few {work:?}");
    }

    // A simulator that has quietly stopped doing something would pass for ever.
    for fault in Fault::iter() {
        assert!(totals.faults.contains_key(&fault), "no run had {fault:?}");
    }
    for work in [
        Work::Reads,
        Work::Writes,
        Work::ConsistencyChecks,
        Work::Levellings,
        Work::Handovers,
        Work::SeatsRefilled,
        Work::HungReplicaTrials,
    ] {
        assert!(totals.work[&work] > SEEDS / 4, "too few {work:?}");
    }
}

#[test]
fn one_old_drive_gives_no_wrong_answer_although_every_other_fault_is_a_late_rollback() {
    let totals = run_all_aimed(&[], Some(Aim::LateRollbacks), SEEDS / 2);
    assert!(totals.work[&Work::UnnoticedRollbacks] > SEEDS / 4);
    assert!(totals.lost_twice_seeds.len() as u64 <= SEEDS / 50, "{:?}", totals.lost_twice_seeds);
}

#[test]
fn every_promise_holds_whatever_a_run_is_aimed_at() {
    for &aim in Aim::value_variants() {
        run_all_aimed(&[], Some(aim), SEEDS / 25);
    }
}

#[test]
fn guests_and_resyncs_get_on_over_links_that_are_slower_than_their_load() {
    const RUNS: u64 = SEEDS / 16;
    for aim in [Aim::SteadyLoad, Aim::SlowResyncs] {
        let totals = run_all_aimed(&[Feature::HotBlock], Some(aim), RUNS);
        assert!(totals.work[&Work::SlowLinkTrials] > RUNS / 2, "too few trials of {aim:?}");
        assert!(totals.work[&Work::EpochsBesideSlowLinks] > RUNS * 4, "too few epochs beside {aim:?}");
    }
}

#[test]
fn the_same_seed_gives_the_same_run() {
    let account = |seed| {
        let text = Text::default();
        let totals = run(seed, Some(Trace::new(text.clone(), Detail::Data)))
            .unwrap_or_else(|failure| panic!("{failure}"));
        (totals, text.0.take())
    };
    for seed in 0..4 {
        let (first, second) = (account(seed), thread::spawn(move || account(seed)).join().unwrap());
        assert!(first == second, "seed {seed} ran in two ways");
        assert_eq!(run(seed, None).unwrap(), first.0, "tracing changed the run of seed {seed}");
    }
    for seed in 4..40 {
        assert_eq!(run(seed, None).unwrap(), run(seed, None).unwrap(), "seed {seed} ran in two ways");
    }
}

#[derive(Clone, Default)]
struct Text(Rc<RefCell<Vec<u8>>>);

impl Write for Text {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The run has two replicas of a slot `Out`, with no node to replace them, when the operator accepts its loss.
#[test]
fn an_accepted_loss_that_keeps_a_slot_s_copies_does_not_end_their_wait_for_verification() {
    run_aimed(510_023_904, Some(Aim::LateRollbacks), None).unwrap_or_else(|failure| panic!("{failure}"));
}

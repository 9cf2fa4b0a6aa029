//! The rules for leases, barriers and suspicions keep their promises, and each of them is needed for that.

use clap::ValueEnum;
use paddock_model::silence::{Flaw, search};

const SEEDS: u64 = 1_000_000;

#[test]
fn no_quorum_serves_an_old_epoch_or_a_fenced_host_however_late_the_grantors_are() {
    assert_eq!(search(0..SEEDS, None), None);
}

#[test]
fn each_flaw_lets_a_quorum_serve_an_old_epoch_or_a_fenced_host() {
    for &flaw in Flaw::value_variants() {
        let (seed, steps) = search(0..SEEDS, Some(flaw)).unwrap_or_else(|| panic!("{flaw:?} does no harm"));
        println!("{flaw:?}, seed {seed}: {steps}");
    }
}

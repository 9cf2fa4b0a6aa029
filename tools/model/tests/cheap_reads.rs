//! A read of one holder's data is safe only if a second holder confirms it.

use clap::ValueEnum;
use paddock_model::cheap_reads::{Form, run, search};

const SEEDS: u64 = 300_000;

#[test]
fn a_confirmed_read_returns_every_acknowledged_write() {
    let decided: usize = (0..SEEDS).map(|seed| run(seed, Form::Confirmed).unwrap()).sum();
    assert!(decided > 10_000, "only {decided} reads were decided");
}

#[test]
fn every_cheaper_form_returns_old_data() {
    for &form in Form::value_variants().iter().filter(|&&form| form != Form::Confirmed) {
        let (seed, steps) = search(0..SEEDS, form).unwrap_or_else(|| panic!("{form:?} does no harm"));
        println!("{form:?}, seed {seed}: {steps}");
    }
}

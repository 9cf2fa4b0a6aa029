//! The rules for a disk's writer keep their promise, and each of them is needed for that.

use clap::ValueEnum;
use paddock_model::one_writer::{Flaw, explore};

#[test]
fn no_guest_writes_a_disk_that_somebody_else_has_changed_since_its_last_request() {
    let states = explore(None).unwrap();
    println!("{states} states");
    assert!(states > 10_000, "the model reaches only {states} states");
}

#[test]
fn each_flaw_lets_such_a_guest_write() {
    for &flaw in Flaw::value_variants() {
        let steps = explore(Some(flaw)).expect_err(&format!("{flaw:?} does no harm"));
        println!("{flaw:?}: {steps}");
    }
}

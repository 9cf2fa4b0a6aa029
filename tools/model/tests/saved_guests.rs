//! The rule by which a token lets a saved guest in keeps its promise, and each of its parts is needed for that.

use clap::ValueEnum;
use paddock_model::saved_guests::{Flaw, explore};

#[test]
fn a_token_lets_no_guest_in_whose_disk_has_changed_since_it_was_saved() {
    let states = explore(None).unwrap();
    println!("{states} states");
    assert!(states > 100, "the model reaches only {states} states");
}

#[test]
fn each_flaw_lets_such_a_guest_in() {
    for &flaw in Flaw::value_variants() {
        let steps = explore(Some(flaw)).expect_err(&format!("{flaw:?} does no harm"));
        println!("{flaw:?}: {steps}");
    }
}

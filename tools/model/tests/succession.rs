//! The succession rule keeps its promises, and each of its parts is needed for that.

use clap::ValueEnum;
use paddock_model::succession::{Flaw, explore};

#[test]
fn two_processes_that_share_a_generation_lose_no_write() {
    let states = explore(None).unwrap();
    println!("{states} states");
    assert!(states > 500, "the model reaches only {states} states");
}

#[test]
fn each_flaw_of_a_succession_breaks_a_promise() {
    for &flaw in Flaw::value_variants() {
        let steps = explore(Some(flaw)).expect_err(&format!("{flaw:?} does no harm"));
        println!("{flaw:?}: {steps}");
    }
}

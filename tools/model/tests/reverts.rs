//! The rules against reverts keep their promises, and each of their parts is needed for that.

use clap::ValueEnum;
use paddock_model::{revert_checks, reverted_gateway};

#[test]
fn no_acknowledged_write_outranks_one_that_a_reverted_gateway_takes_later() {
    let states = reverted_gateway::explore(None).unwrap();
    println!("{states} states");
    assert!(states > 10_000, "the model reaches only {states} states");
}

#[test]
fn each_flaw_in_the_answers_to_a_reverted_gateway_breaks_a_promise() {
    for &flaw in reverted_gateway::Flaw::value_variants() {
        let steps = reverted_gateway::explore(Some(flaw)).expect_err(&format!("{flaw:?} does no harm"));
        println!("{flaw:?}: {steps}");
    }
}

#[test]
fn a_node_that_has_forgotten_what_a_majority_has_heard_serves_no_new_link() {
    let states = revert_checks::explore(None).unwrap();
    println!("{states} states");
    assert!(states > 10_000, "the model reaches only {states} states");
}

#[test]
fn each_flaw_of_a_revert_check_breaks_the_promise() {
    for &flaw in revert_checks::Flaw::value_variants() {
        let steps = revert_checks::explore(Some(flaw)).expect_err(&format!("{flaw:?} does no harm"));
        println!("{flaw:?}: {steps}");
    }
}

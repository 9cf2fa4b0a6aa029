//! The rules hold in the model, and none of them can be broken unnoticed.

use clap::ValueEnum;
use paddock_model::{Switch, run, search};

const SOUND_RUNS: u64 = 20_000;
/// The search ends at the first failure, which for most switches comes within a few hundred runs.
const MOST_BROKEN_RUNS: u64 = 200_000;

#[test]
fn no_run_fails_while_every_rule_is_kept() {
    let mut totals = [0; 9];
    for seed in 0..SOUND_RUNS {
        let it = run(seed, None, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
        let reached = [
            it.operations,
            it.errors,
            it.fills,
            it.levellings,
            it.stand_ins,
            it.silent_rollbacks,
            it.accepted_losses,
            it.forced_quorums,
            it.late_operations,
        ];
        for (runs, count) in totals.iter_mut().zip(reached) {
            *runs += u64::from(count > 0);
        }
    }
    assert!(totals.iter().all(|&runs| runs > SOUND_RUNS / 100), "the runs seldom get somewhere: {totals:?}");
}

#[test]
fn each_broken_rule_is_caught() {
    let is_missed = |&&switch: &&Switch| {
        let failure = search(0..MOST_BROKEN_RUNS, Some(switch));
        failure.is_none_or(|(seed, _)| run(seed, None, None).is_err())
    };
    let missed = Vec::from_iter(Switch::value_variants().iter().filter(is_missed));
    assert!(missed.is_empty(), "no run fails for {missed:?} alone");
}

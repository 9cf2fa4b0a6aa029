//! A log of an earlier format must mean what it meant to the release that wrote it.

use paddock_membership::*;
use paddock_types::encoding::{decode, encode};
use xxhash_rust::xxh3::xxh3_64;

/// An encoded state, and then entries, each with a short hash of the state after it.
type History = (Vec<u8>, Vec<(Entry, u16)>);

#[test]
fn histories_of_owners_lead_to_the_states_that_0_3_0_derived_and_each_of_those_converts() {
    let histories: Vec<History> = decode(include_bytes!("data/owners-of-0.3.0.log")).unwrap();
    for (number, (first, steps)) in histories.into_iter().enumerate() {
        let StateWith(mut state, ()): StateWith<State, ()> = decode(&first).unwrap();
        for (entry, hash) in steps {
            state.apply(&entry);
            let bytes = encode(&StateWith(&state, ()));
            assert_eq!(xxh3_64(&bytes) & 0xffff, u64::from(hash), "history {number}, after {entry:?}");
            let StateWith(stored, ()): StateWith<State, ()> = decode(&bytes).unwrap();
            assert_eq!(stored, state, "format 3 cannot store this");

            let (mut risen, mut rise) = (state.clone(), entry.clone());
            rise.position = entry.position.next();
            rise.proposals[0].event = Event::RaiseFormat(Format::FOURTH);
            risen.apply(&rise);
            assert_eq!(risen.format(), Format::FOURTH);
            risen.check_invariants();
        }
    }
}

/// A cluster's settings, and then entries, each with a short hash of the state after it.
type Run = (Settings, Vec<(Entry, u16)>);

/// If this fails, a new rule does not wait for its feature, or a new field is not marked with `paddock_types::added`.
#[test]
fn simulated_runs_lead_to_the_states_that_0_4_0_derived_and_those_rise_to_the_newest_format() {
    let runs: Vec<Vec<u8>> = decode(include_bytes!("data/runs-of-0.4.0.log")).unwrap();
    for (number, run) in runs.iter().enumerate() {
        let (settings, steps): Run = decode(run).unwrap();
        assert!(settings.format <= Format::FOURTH);
        let mut state = State::genesis(settings);
        for (entry, hash) in steps {
            state.apply(&entry);
            let bytes = state.stable_encoding();
            let found = bytes.iter().fold(0_u16, |sum, &it| sum.wrapping_mul(31) ^ u16::from(it));
            assert_eq!(found, hash, "run {number}, after {entry:?}");

            if entry.position.0 % 16 == 0 {
                let rise = Proposal { id: ProposalId(0), event: Event::RaiseFormat(Format::NEWEST) };
                let mut risen = state.clone();
                risen.apply(&Entry { position: entry.position.next(), proposals: vec![rise], ..entry });
                assert_eq!(risen.format(), Format::NEWEST);
                risen.check_invariants();
            }
        }
    }
}

//! Turns the rules that a part has for a command into rules for the whole state.

use paddock_access::AccessControl;
use paddock_catalogue::Catalogue;
use paddock_state_base::{Outcome, Part, Rules};
use paddock_topology::Topology;

use super::Change;
use crate::State;

/// A part of the state, or all of it, and the way to it.
pub(crate) trait InState: Part + 'static {
    fn of(state: &State) -> &Self;

    fn change(whole: &mut Change<'_>, apply: impl FnOnce(&mut Self::Change<'_>) -> Outcome) -> Outcome;
}

pub(crate) fn for_whole_state<P: InState>(rules: Rules<'_, P>) -> Rules<'_, State> {
    let Rules { terms, apply, words, work, is_overtaken } = rules;
    Rules {
        terms,
        apply: Box::new(|whole| P::change(whole, apply)),
        words: Box::new(move |state| words(P::of(state))),
        work: work.map(|work| Box::new(move |state: &State| work(P::of(state))) as _),
        is_overtaken: is_overtaken
            .map(|check| Box::new(move |state: &State, seen| check(P::of(state), seen)) as _),
    }
}

impl Part for State {
    type Change<'a> = Change<'a>;
}

impl InState for Topology {
    fn of(state: &State) -> &Self {
        state
    }

    fn change(whole: &mut Change<'_>, apply: impl FnOnce(&mut Self::Change<'_>) -> Outcome) -> Outcome {
        whole.topology(apply)
    }
}

impl InState for Catalogue {
    fn of(state: &State) -> &Self {
        state
    }

    fn change(whole: &mut Change<'_>, apply: impl FnOnce(&mut Self::Change<'_>) -> Outcome) -> Outcome {
        apply(&mut whole.access().catalogue())
    }
}

impl InState for AccessControl {
    fn of(state: &State) -> &Self {
        state
    }

    fn change(whole: &mut Change<'_>, apply: impl FnOnce(&mut Self::Change<'_>) -> Outcome) -> Outcome {
        apply(&mut whole.access())
    }
}

impl InState for State {
    fn of(state: &State) -> &Self {
        state
    }

    fn change(whole: &mut Change<'_>, apply: impl FnOnce(&mut Self::Change<'_>) -> Outcome) -> Outcome {
        apply(whole)
    }
}

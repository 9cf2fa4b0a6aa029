//! Chooses the grantors (lease rule): up to twenty running nodes, spread over the zones as the voters are. A majority of
//! twenty outlasts all eight voters and one more host. Where no more nodes run than there may be voters, the voters grant.
//!
//! The number is even. Two majorities then have two grantors in common, and one of those may be a copy or have restarted.
//!
//! The set changes by one node at a time, and only once it has settled its last change and every departure. Otherwise a
//! node that lacks those could have a lease from a majority which the present one does not meet.

use std::collections::BTreeMap;

use paddock_learner::liveness::{Fitness, Incarnation, LivenessTable};
use paddock_learner::majority;
use paddock_membership::{Event, NAMED_GRANTORS, Reports, State};
use paddock_types::{NodeId, Peer, Time};

use crate::Tuning;
use crate::voter_plan::{Prospect, candidates, choose, most_of_a_role};

/// The event for the next change of the grantors, if one is due and safe.
pub(crate) fn next_step(
    now: Time,
    state: &State,
    (liveness, reports): (&LivenessTable, &Reports),
    tuning: &Tuning,
) -> Option<Event> {
    if !state.has(NAMED_GRANTORS) || state.voters().len() < 3 {
        return None;
    }
    let is_due = |it: Incarnation| matches!(it.peer(), Peer::Node(_)) && it.is_current(state);
    let is_departing = liveness.gone(now, state).any(is_due)
        || state.members_that_may_serve(reports).any(|(_, member)| !member.may_have_lease());
    if is_departing || state.settled(reports).position < state.grantors_changed_at() {
        return None;
    }
    let wanted = plan(state, |node| liveness.fitness(node), tuning);
    step_towards(&wanted, state, |node| liveness.grants(node))
}

/// The grantors as they should be, in order of preference.
fn plan(state: &State, fitness: impl Fn(NodeId) -> Fitness, tuning: &Tuning) -> Vec<NodeId> {
    let mut viable = candidates(state, &fitness, |node| state.is_grantor(node), false);
    viable.retain(|each| each.prospect < Prospect::Lost);
    let staying = viable.iter().filter(|each| each.prospect == Prospect::Staying).count();
    let counts =
        (tuning.most_voters + 2..=tuning.most_grantors.min(staying).min(most_of_a_role(state))).rev();
    match counts.filter(|count| count.is_multiple_of(2)).find_map(|count| choose(&viable, count)) {
        Some(chosen) => chosen.iter().map(|each| each.node).collect(),
        None => state.voters().collect(),
    }
}

/// A grantor that `grants` stays until its successor has been added. After the step, a majority still grants.
fn step_towards(wanted: &[NodeId], state: &State, grants: impl Fn(NodeId) -> bool) -> Option<Event> {
    let zone_of = |node| state.member(node).map(|member| &member.zone);
    let mut in_zone = BTreeMap::<_, usize>::new();
    for node in state.grantors() {
        *in_zone.entry(zone_of(node)).or_default() += 1;
    }
    let (count, active) = (state.grantors().len(), state.grantors().filter(|&node| grants(node)).count());
    let added = (wanted.iter().copied())
        .filter(|&node| !state.is_grantor(node) && active + usize::from(grants(node)) >= majority(count + 1))
        .min_by_key(|&node| (!grants(node), in_zone.get(&zone_of(node))));
    let removed = (state.grantors())
        .filter(|&node| !wanted.contains(&node) && active - usize::from(grants(node)) >= majority(count - 1))
        .max_by_key(|&node| (!grants(node), in_zone[&zone_of(node)]));
    match (added, removed) {
        (Some(node), _) if count <= wanted.len() || removed.is_none() => {
            Some(Event::SetGrantor { node, grants: true })
        }
        (_, Some(node)) if count > wanted.len() => Some(Event::SetGrantor { node, grants: false }),
        _ => None,
    }
}

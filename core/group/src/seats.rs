//! Who should have the seats: up to seven nodes, an odd number, spread as evenly over the zones as
//! the running nodes allow. With three zones or more, none holds a majority.
//!
//! An absent node keeps its seat unless another can take it. So stopping nodes one after another
//! never shrinks the seats, and the cluster cannot come to depend on the disk that stopped last.
//! Nor are they ever two, when the loss of either would be the end: one becomes three in a single entry, and
//! three stay three even if a removed node has to keep its seat for that.

use std::collections::BTreeMap;

use paddock_membership::{Event, Intent, Member, MemberState, State};
use paddock_types::NodeId;

const MOST_SEATS: usize = 7;

pub(crate) fn majority(seats: usize) -> usize {
    seats / 2 + 1
}

/// What heartbeats add to the state's account of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fitness {
    /// Heard lately, and able to vote at once.
    Ready,
    Unknown,
    Leaving,
}

/// The seats as they should be.
#[derive(Debug)]
pub(crate) struct Seating {
    /// In order of preference.
    wanted: Vec<Candidate>,
}

#[derive(Clone, Copy, Debug)]
struct Candidate {
    node: NodeId,
    zone: usize,
    seated: bool,
    prospect: Prospect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    Staying,
    /// Running, but reserved for maintenance or being drained.
    Stopping,
    Absent,
    /// Out: its seat is kept only so that there are three.
    Lost,
    Removed,
}

impl Seating {
    pub(crate) fn plan(state: &State, fitness: impl Fn(NodeId) -> Fitness) -> Self {
        let is_ready = |node, member| {
            fitness(node) == Fitness::Ready && prospect(member, Fitness::Ready) == Prospect::Staying
        };
        // Two nodes of three can hold data, so the log must not stay on one disk while the third is away.
        let takes_absent = state.seats().len() == 1
            && state.members().any(|(node, member)| !state.is_seat(node) && is_ready(node, member));
        let mut zones = BTreeMap::new();
        let mut candidates = Vec::new();
        for (node, member) in state.members() {
            let (seated, prospect) = (state.is_seat(node), prospect(member, fitness(node)));
            if seated || is_ready(node, member) || (takes_absent && member.state == MemberState::Away) {
                let next = zones.len();
                candidates.push(Candidate {
                    node,
                    zone: *zones.entry(&member.zone).or_insert(next),
                    seated,
                    prospect,
                });
            }
        }
        let hopeful: Vec<_> =
            candidates.iter().copied().filter(|each| each.prospect < Prospect::Lost).collect();
        let wanted = (3..=MOST_SEATS).rev().step_by(2).find_map(|seats| choose(&hopeful, seats));
        let as_it_is = || candidates.iter().copied().filter(|each| each.seated).collect();
        // The limit on zones may pass over the node that runs, and two absent ones would be a majority.
        let has_quorum = |wanted: &Vec<Candidate>| {
            let mut first_two = wanted.iter().filter(|each| !each.seated).take(2);
            !takes_absent || first_two.any(|each| each.prospect == Prospect::Staying)
        };
        Self { wanted: wanted.or_else(|| choose(&candidates, 3)).filter(has_quorum).unwrap_or_else(as_it_is) }
    }

    pub(crate) fn wants(&self, node: NodeId) -> bool {
        self.wanted.iter().any(|each| each.node == node)
    }

    pub(crate) fn is_reached(&self, state: &State) -> bool {
        self.wanted.iter().all(|each| each.seated) && state.seats().all(|seat| self.wants(seat))
    }

    /// Whether the node is a good one to lead.
    pub(crate) fn is_staying(&self, node: NodeId) -> bool {
        self.wanted.iter().any(|each| each.node == node && each.seated && each.prospect == Prospect::Staying)
    }

    /// One change towards the plan after which a majority of seats still `takes_part`. It never unseats `leader`.
    pub(crate) fn next_step(
        &self,
        state: &State,
        leader: NodeId,
        takes_part: impl Fn(NodeId) -> bool,
    ) -> Vec<Event> {
        let seats = state.seats().len();
        if seats == 1 {
            // The two could outvote the one, but that never acts alone once it has written this entry.
            let newcomers = self.wanted.iter().filter(|each| !each.seated).take(2);
            return newcomers.map(|each| Event::Seat(each.node)).collect();
        }
        let active = state.seats().filter(|&seat| takes_part(seat)).count();
        let newcomer =
            self.wanted.iter().find(|each| !each.seated).filter(|_| active + 1 >= majority(seats + 1));
        let leaver = state
            .seats()
            .filter(|&seat| seat != leader && !self.wants(seat))
            .filter(|&seat| active - usize::from(takes_part(seat)) >= majority(seats - 1))
            .min_by_key(|&seat| (takes_part(seat), state.is_present(seat)));
        // A seat that is of use stays until its successor has one, so that no zone has half of them meanwhile.
        let of_use = |seat| takes_part(seat) && state.is_present(seat);
        let leaves_first =
            |seat| seats > 3 && (seats > self.wanted.len() || (seats == self.wanted.len() && !of_use(seat)));
        match (leaver.filter(|&seat| leaves_first(seat)), newcomer) {
            (Some(leaver), _) => vec![Event::Unseat(leaver)],
            (None, Some(newcomer)) if seats <= self.wanted.len() => vec![Event::Seat(newcomer.node)],
            (None, _) => Vec::new(),
        }
    }
}

fn prospect(member: &Member, fitness: Fitness) -> Prospect {
    match member.state {
        MemberState::Out if member.intent == Intent::Remove => Prospect::Removed,
        MemberState::Out => Prospect::Lost,
        MemberState::Away => Prospect::Absent,
        _ if fitness == Fitness::Leaving => Prospect::Absent,
        _ if member.reservation.is_some() || member.intent != Intent::Serve => Prospect::Stopping,
        _ => Prospect::Staying,
    }
}

/// Fills the seats one by one, each from the zone that has the fewest. `None` if they cannot all be filled.
fn choose(candidates: &[Candidate], seats: usize) -> Option<Vec<Candidate>> {
    let mut held: BTreeMap<usize, usize> = candidates.iter().map(|each| (each.zone, 0)).collect();
    let most_in_a_zone = if held.len() >= 3 && seats > 1 { majority(seats) - 1 } else { seats };
    let mut rest = candidates.to_vec();
    let mut chosen = Vec::new();
    while chosen.len() < seats {
        let open = rest.iter().enumerate().filter(|(_, each)| held[&each.zone] < most_in_a_zone);
        let (best, _) = open.min_by_key(|(_, each)| (each.prospect, held[&each.zone], !each.seated))?;
        let candidate = rest.remove(best);
        *held.entry(candidate.zone).or_default() += 1;
        chosen.push(candidate);
    }
    Some(chosen)
}

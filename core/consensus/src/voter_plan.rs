//! Who should have the voters: up to seven nodes, an odd number, spread as evenly over the zones as
//! the running nodes allow. With three zones or more, none holds a majority.
//!
//! An absent node keeps its voter unless another can take it. So stopping nodes one after another
//! never shrinks the voters, and the cluster cannot come to depend on the disk that stopped last.
//! Nor are they ever two, when the loss of either would be the end: one becomes three in a single entry, and
//! three stay three even if a removed node has to keep its voter for that.

use std::collections::BTreeMap;

use paddock_membership::{Event, Intent, Member, MemberState, State};
use paddock_types::NodeId;

const MOST_VOTERS: usize = 7;

pub(crate) fn majority(voters: usize) -> usize {
    voters / 2 + 1
}

/// What heartbeats add to the state's account of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fitness {
    /// Heard lately, and able to vote at once.
    Ready,
    Unknown,
    Leaving,
}

/// The voters as they should be.
#[derive(Debug)]
pub(crate) struct VoterPlan {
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
    /// Out: its voter is kept only so that there are three.
    Lost,
    Removed,
}

impl VoterPlan {
    pub(crate) fn plan(state: &State, fitness: impl Fn(NodeId) -> Fitness) -> Self {
        let is_ready = |node, member| {
            fitness(node) == Fitness::Ready && prospect(member, Fitness::Ready) == Prospect::Staying
        };
        // Two nodes of three can hold data, so the log must not stay on one disk while the third is away.
        let takes_absent = state.voters().len() == 1
            && state.members().any(|(node, member)| !state.is_voter(node) && is_ready(node, member));
        let mut zones = BTreeMap::new();
        let mut candidates = Vec::new();
        for (node, member) in state.members() {
            let (seated, prospect) = (state.is_voter(node), prospect(member, fitness(node)));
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
        let wanted = (3..=MOST_VOTERS).rev().step_by(2).find_map(|voters| choose(&hopeful, voters));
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
        self.wanted.iter().all(|each| each.seated) && state.voters().all(|voter| self.wants(voter))
    }

    /// Whether the node is a good one to lead.
    pub(crate) fn is_staying(&self, node: NodeId) -> bool {
        self.wanted.iter().any(|each| each.node == node && each.seated && each.prospect == Prospect::Staying)
    }

    /// One change towards the plan after which a majority of voters still `takes_part`. It never unseats `leader`.
    pub(crate) fn next_step(
        &self,
        state: &State,
        leader: NodeId,
        takes_part: impl Fn(NodeId) -> bool,
    ) -> Vec<Event> {
        let voters = state.voters().len();
        if voters == 1 {
            // The two could outvote the one, but that never acts alone once it has written this entry.
            let incoming_replicas = self.wanted.iter().filter(|each| !each.seated).take(2);
            return incoming_replicas.map(|each| Event::AddVoter(each.node)).collect();
        }
        let active = state.voters().filter(|&voter| takes_part(voter)).count();
        let incoming_replica =
            self.wanted.iter().find(|each| !each.seated).filter(|_| active + 1 >= majority(voters + 1));
        let outgoing_replica = state
            .voters()
            .filter(|&voter| voter != leader && !self.wants(voter))
            .filter(|&voter| active - usize::from(takes_part(voter)) >= majority(voters - 1))
            .min_by_key(|&voter| (takes_part(voter), state.is_present(voter)));
        // A voter that is of use stays until its successor has one, so that no zone has half of them meanwhile.
        let of_use = |voter| takes_part(voter) && state.is_present(voter);
        let leaves_first = |voter| {
            voters > 3 && (voters > self.wanted.len() || (voters == self.wanted.len() && !of_use(voter)))
        };
        match (outgoing_replica.filter(|&voter| leaves_first(voter)), incoming_replica) {
            (Some(outgoing_replica), _) => vec![Event::RemoveVoter(outgoing_replica)],
            (None, Some(incoming_replica)) if voters <= self.wanted.len() => {
                vec![Event::AddVoter(incoming_replica.node)]
            }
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
        _ if member.maintenance.is_some() || member.intent != Intent::Serve => Prospect::Stopping,
        _ => Prospect::Staying,
    }
}

/// Fills the voters one by one, each from the zone that has the fewest. `None` if they cannot all be filled.
fn choose(candidates: &[Candidate], voters: usize) -> Option<Vec<Candidate>> {
    let mut held: BTreeMap<usize, usize> = candidates.iter().map(|each| (each.zone, 0)).collect();
    let most_in_a_zone = if held.len() >= 3 && voters > 1 { majority(voters) - 1 } else { voters };
    let mut rest = candidates.to_vec();
    let mut chosen = Vec::new();
    while chosen.len() < voters {
        let open = rest.iter().enumerate().filter(|(_, each)| held[&each.zone] < most_in_a_zone);
        let (best, _) = open.min_by_key(|(_, each)| (each.prospect, held[&each.zone], !each.seated))?;
        let candidate = rest.remove(best);
        *held.entry(candidate.zone).or_default() += 1;
        chosen.push(candidate);
    }
    Some(chosen)
}

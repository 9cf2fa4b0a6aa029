//! What the voters know and the state does not: who leads, who votes, and who was heard when.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use paddock_membership::{Report, State};
use paddock_types::{NodeId, Peer, Position, Time};
use serde::{Deserialize, Serialize};

use crate::Output;
use crate::liveness::Roll;
use crate::order::Order;
use crate::output::Outbox;
use crate::voters::{Fitness, VoterPlan, majority};

/// How long a leader is waited for.
const PATIENCE: Duration = Duration::from_millis(400);

/// What the voters know, as of one [`Control::request_quorum_status`](crate::Control::request_quorum_status).
#[derive(Clone, Debug)]
pub struct QuorumStatus {
    /// `None` without a quorum.
    pub leader: Option<NodeId>,
    /// Install this much before judging the rest.
    pub position: Position,
    pub voters: Vec<(NodeId, VoterState)>,
    /// Voters are still being filled or moved.
    pub voters_moving: bool,
    pub heard: Vec<Heard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoterState {
    Voting,
    /// Restarted, and waiting to learn that its disk can do no harm (voter-recovery rule).
    Waiting,
    Silent,
}

#[derive(Clone, Copy, Debug)]
pub struct Heard {
    pub peer: Peer,
    /// A voter heard it at this time or later, by the clock of the process that asked.
    pub at: Time,
    pub report: Report,
}

/// One voter's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Count {
    has_quorum: bool,
    pub(crate) position: Position,
    /// Every voter if this one leads, and otherwise only itself.
    voters: Vec<(NodeId, VoterState)>,
    voters_moving: bool,
    /// With how long ago. Left to the leader, if there is one.
    heard: Vec<(Peer, Duration, Report)>,
}

impl Count {
    pub(crate) fn take(now: Time, me: NodeId, state: &State, order: &Order, roll: &Roll) -> Self {
        let standing = |voter| match voter {
            // It votes only for a newer log than its own, and the voter that had that log may be gone for good.
            _ if voter == me && order.unmet_floor().is_some() => VoterState::Waiting,
            _ if order.is_cleared() && order.hears(now, voter) => VoterState::Voting,
            _ if voter == me || roll.is_waiting(voter) => VoterState::Waiting,
            _ => VoterState::Silent,
        };
        let voters: Vec<_> = state
            .voters()
            .filter(|&voter| order.leads() || voter == me)
            .map(|voter| (voter, standing(voter)))
            .collect();
        let voting = voters.iter().filter(|(_, standing)| *standing == VoterState::Voting).count();
        let heard = order.leader(now).is_none_or(|leader| leader == me).then(|| roll.reports(now));
        Self {
            has_quorum: order.leads() && voting >= majority(voters.len()),
            position: state.position(),
            voters,
            voters_moving: order.leads() && !VoterPlan::plan(state, |_| Fitness::Ready).is_reached(state),
            heard: heard.into_iter().flatten().map(|(peer, heard)| (peer, heard.age, heard.report)).collect(),
        }
    }
}

/// The censuses that this process has asked for, oldest first.
#[derive(Default)]
pub(crate) struct Censuses(VecDeque<Asked>);

struct Asked {
    at: Time,
    counts: BTreeMap<NodeId, Count>,
}

impl Censuses {
    pub(crate) fn begin(&mut self, now: Time) {
        self.0.push_back(Asked { at: now, counts: BTreeMap::new() });
    }

    /// An answer serves every earlier request too.
    pub(crate) fn add(&mut self, from: NodeId, asked: Time, count: &Count) {
        for open in self.0.iter_mut().filter(|open| open.at <= asked) {
            open.counts.insert(from, count.clone());
        }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, outbox: &mut Outbox) {
        while let Some(asked) =
            self.0.front().filter(|asked| asked.leader().is_some() || now >= asked.at + PATIENCE)
        {
            outbox.push(Output::QuorumStatus(Arc::new(asked.sum_up(state))));
            self.0.pop_front();
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |asked| asked.at + PATIENCE)
    }
}

impl Asked {
    fn leader(&self) -> Option<(NodeId, &Count)> {
        self.counts.iter().find(|(_, count)| count.has_quorum).map(|(&leader, count)| (leader, count))
    }

    fn sum_up(&self, state: &State) -> QuorumStatus {
        let own_word =
            |voter| self.counts.get(&voter)?.voters.iter().find(|(node, _)| *node == voter).copied();
        let (leader, voters, count) = match self.leader() {
            Some((leader, count)) => (Some(leader), count.voters.clone(), Some(count)),
            None => (
                None,
                state.voters().map(|voter| own_word(voter).unwrap_or((voter, VoterState::Silent))).collect(),
                self.counts.values().max_by_key(|count| count.heard.len()),
            ),
        };
        // The voter answered after it was asked, so counting back from the request errs on the early side.
        let local = |age: Duration| Time::ZERO + (self.at - Time::ZERO).saturating_sub(age);
        let heard = count.into_iter().flat_map(|count| &count.heard);
        QuorumStatus {
            leader,
            position: count.filter(|_| leader.is_some()).map_or(state.position(), |count| count.position),
            voters,
            voters_moving: count.is_some_and(|count| count.voters_moving),
            heard: heard.map(|&(peer, age, report)| Heard { peer, at: local(age), report }).collect(),
        }
    }
}

//! Ends the leases of an old epoch, even if most grantors never hear of the new one (epoch-barrier rule).
//!
//! Just before an epoch, most grantors give the leader a *pledge*: their replies count only for a process that has the log's
//! next entry, whatever that will be. So no lease that is granted after an epoch has begun serves the one before it.
//!
//! If the voters die between the pledges and that entry, no grantor can know whether the epoch has begun, and all leases end.
//! So the leader asks as late as it can, once nothing else holds the epoch back and most voters have just answered it.
//!
//! A restart forgets a pledge. But the grantor then counts only once it has installed a proposal of its own, which is later.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_membership::{Era, Feature, Format, State};
use paddock_types::{NodeId, Peer, Position, Time};

use super::message::{Body, PledgeCall};
use super::{Liveness, LivenessUpdate, heartbeat_interval};
use crate::log::LogId;
use crate::majority;

const PLEDGES: Feature = Feature::since(Format::FIFTH);

/// A call that has no answer is repeated after this long, and then after twice as long.
const FIRST_INTERVAL: Duration = Duration::from_millis(10);

/// Where the voters grant, most of them have each epoch before it begins.
pub fn epochs_need_pledges(state: &State) -> bool {
    state.has(PLEDGES) && state.names_grantors()
}

/// A grantor's side: the last entry that a leader had when it asked.
#[derive(Debug, Default)]
pub(super) struct Pledge(Option<(Era, Position)>);

impl Pledge {
    pub(super) fn give(&mut self, last: LogId) {
        self.0 = self.0.max(Some((Era::of_term(last.term), last.position)));
    }

    /// The entry that this grantor's replies wait for, beyond its own. A forced quorum may have ended that history.
    pub(super) fn awaited(&self, state: &State) -> Option<Position> {
        let (era, last) = self.0?;
        ((era, last) >= (state.era(), state.position())).then(|| last.next())
    }
}

/// The leader's side.
#[derive(Debug)]
pub(super) struct PledgeRound {
    /// The epoch is to follow this entry.
    last: Position,
    stage: Stage,
    answered: BTreeSet<NodeId>,
    call_at: Time,
    interval: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Most voters must show that they still run. That binds nobody.
    Voters,
    Grantors,
}

impl PledgeRound {
    fn new(now: Time, last: Position, stage: Stage) -> Self {
        Self { last, stage, answered: BTreeSet::new(), call_at: now, interval: FIRST_INTERVAL }
    }

    pub(super) fn deadline(&self) -> Time {
        self.call_at
    }

    fn asked(&self, state: &State) -> Vec<NodeId> {
        match self.stage {
            Stage::Voters => state.voters().collect(),
            Stage::Grantors => state.grantors().collect(),
        }
    }
}

impl Liveness {
    /// Follows the leader's control machine, which wants pledges only while its log ends in the installed entry.
    pub(super) fn follow_wish_for_pledges(&mut self, now: Time, wants_pledges: bool) {
        let last = self.installed.position;
        self.pledge_round.take_if(|round| !wants_pledges || round.last != last);
        if wants_pledges && self.pledge_round.is_none() {
            self.pledge_round = Some(PledgeRound::new(now, last, Stage::Voters));
        }
    }

    pub(super) fn call_for_pledges(&mut self, now: Time, state: &State) {
        let Some(round) = self.pledge_round.as_mut().filter(|round| round.call_at <= now) else { return };
        round.call_at = now + round.interval;
        round.interval = heartbeat_interval(state).min(round.interval * 2);
        let call = match round.stage {
            Stage::Voters => Body::VoterCall(round.last),
            Stage::Grantors => {
                Body::PledgeCall(PledgeCall { session: self.session, installed: self.installed })
            }
        };
        let mut silent = round.asked(state);
        silent.retain(|node| !round.answered.contains(node));
        for node in silent {
            self.send(now, Peer::Node(node), call.clone());
        }
    }

    pub(super) fn call_answered(
        &mut self,
        now: Time,
        node: NodeId,
        (stage, last): (Stage, Position),
        state: &State,
    ) {
        let is_open =
            |it: &&mut PledgeRound| (it.stage, it.last) == (stage, last) && it.call_at != Time::NEVER;
        let Some(round) = self.pledge_round.as_mut().filter(is_open) else { return };
        round.answered.insert(node);
        let asked = round.asked(state);
        if asked.iter().filter(|it| round.answered.contains(it)).count() < majority(asked.len()) {
            return;
        }
        match stage {
            Stage::Voters => *round = PledgeRound::new(now, last, Stage::Grantors),
            Stage::Grantors => {
                round.call_at = Time::NEVER;
                self.tell_control(LivenessUpdate::Pledged(last));
            }
        }
    }
}

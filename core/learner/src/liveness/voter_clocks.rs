//! Lets a voter time the other voters, so that it helps none to a quorum that was reverted with its memory.
//!
//! Such a voter may [find out by itself](super::peer_clocks), but only from several others, and after it has voted.

use std::collections::BTreeMap;

use paddock_membership::{Session, State};
use paddock_types::{NodeId, Time};

use super::echoes::ClockReading;
use super::message::HeartbeatReply;
use super::peer_clocks::TOLERANCE;
use super::{heartbeat_interval, with_margin};

/// What a voter has found out about another's clock.
#[derive(Clone, Copy, Debug)]
pub enum Timing {
    /// It has kept time. Without a further reply, that counts until then.
    SoundUntil(Time),
    LostTime,
    /// Nothing can be compared.
    Unknown,
}

/// Each voter's last prompt reply, and when that came.
#[derive(Default)]
pub(super) struct VoterClocks(BTreeMap<NodeId, (ClockReading, Time)>);

impl VoterClocks {
    /// `None` for a reply that is too late to show anything.
    pub(super) fn time(
        &mut self,
        now: Time,
        voter: NodeId,
        reply: &HeartbeatReply,
        state: &State,
    ) -> Option<Timing> {
        let until = reply.sent + heartbeat_interval(state) + TOLERANCE;
        if until <= now {
            return None;
        }
        self.0.retain(|&voter, _| state.is_voter(voter));
        let has_lost_time = self.0.insert(voter, (reply.replied, now)).is_some_and(|(earlier, came)| {
            earlier.session == reply.replied.session
                && with_margin(reply.replied.at - earlier.at) + TOLERANCE < reply.sent - came
        });
        Some(if has_lost_time { Timing::LostTime } else { Timing::SoundUntil(until) })
    }

    /// Forgets the reading of the voter's earlier process. Returns whether there was one.
    pub(super) fn forget_unless(&mut self, voter: NodeId, session: Session) -> bool {
        self.0.get(&voter).is_some_and(|(it, _)| it.session != session) && self.0.remove(&voter).is_some()
    }
}

use std::time::Duration;

use paddock_types::{Epoch, Position, Watermark};
use serde::{Deserialize, Serialize};

use crate::{Continuity, Session};

/// A storage node, as the cluster knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub zone: String,
    pub weight: u32,
    /// Where peers reach it, as `host:port`.
    pub address: String,
    pub state: MemberState,
    /// The epoch of its join or latest return. It answers nothing under an earlier one (rejoin rule).
    pub rejoin_epoch: Epoch,
    /// The highest watermark of its store that the log has recorded.
    pub watermark: Watermark,
    /// The process that made that join or return.
    pub session: Session,
    pub intent: Intent,
    /// From leaving until it is next `Up`, however often it comes and goes meanwhile.
    pub absence: Option<Absence>,
    pub maintenance: Option<MaintenanceReservation>,
    pub continuity: Continuity,
}

impl Member {
    /// Whether placement may give it slots.
    pub fn is_target(&self) -> bool {
        self.state != MemberState::Out && self.intent == Intent::Serve
    }

    /// Whether to log the watermark. One from before the latest return may be of a history that was rolled back.
    pub(crate) fn is_newer_watermark(&self, watermark: Watermark) -> bool {
        watermark.boot == self.rejoin_epoch && watermark != self.watermark && watermark.covers(self.watermark)
    }
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    Serve,
    /// Hand every slot over, and stay a member.
    Drain,
    /// Hand every slot over, then go `Out` for good.
    Remove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub since: Epoch,
    /// How much of its grace the log has recorded as used. The true figure is a little higher.
    pub elapsed: Duration,
}

/// Leave to stop a node for maintenance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaintenanceReservation {
    pub since: Position,
    pub lasts: Duration,
    /// How much of that the log has recorded as used.
    pub elapsed: Duration,
    /// Replaces the cluster's grace, if longer, while the reservation lasts.
    pub grace: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    Up,
    /// Back, storing new writes, and resyncing what it missed.
    CatchingUp,
    /// Failed but expected: it keeps its place, and nothing is copied.
    Away,
    /// No longer a target for any slot.
    Out,
}

impl MemberState {
    /// Whether a node in this state is running and takes requests.
    pub fn is_present(self) -> bool {
        matches!(self, Self::Up | Self::CatchingUp)
    }
}

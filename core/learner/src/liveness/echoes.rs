//! Dates a heartbeat by the clock of the voter that gets it.
//!
//! The network can hold a heartbeat up, and even deliver it after its sender has died. Its report must not pass for
//! a fresh one then. So each heartbeat echoes the time of the voter's last reply, and says how long ago that came.
//! The heartbeat cannot have been sent before the sum of the two.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{Session, State};
use paddock_types::{NodeId, Time};
use serde::{Deserialize, Serialize};

/// A reading of one process's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ClockReading {
    pub(super) session: Session,
    pub(super) at: Time,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Echo {
    replied: ClockReading,
    /// From the reply's arrival until the heartbeat was sent.
    held: Duration,
    /// How old the heartbeat's report was by then.
    report_age: Duration,
}

/// Each voter's last reply to this process, and when it came.
#[derive(Debug, Default)]
pub(super) struct Echoes(BTreeMap<NodeId, (ClockReading, Time)>);

impl Echoes {
    pub(super) fn note_reply(&mut self, now: Time, voter: NodeId, replied: ClockReading, state: &State) {
        self.0.insert(voter, (replied, now));
        self.0.retain(|&voter, _| state.is_listener(voter));
    }

    pub(super) fn for_voter(&self, now: Time, voter: NodeId, report_age: Duration) -> Option<Echo> {
        self.0.get(&voter).map(|&(replied, came)| Echo { replied, held: now - came, report_age })
    }
}

/// The longest that the report in a heartbeat which arrives `now` can have been on its way. If the heartbeat echoes
/// nothing of this process, that is taken to be two leases, after which its sender would count as unheard. The sender's
/// clock may run a little faster than this one.
pub(super) fn longest_transit(now: ClockReading, echo: Option<Echo>, state: &State) -> Duration {
    match echo.filter(|echo| echo.replied.session == now.session && echo.replied.at <= now.at) {
        Some(Echo { replied, held, report_age }) => {
            (now.at - replied.at).saturating_sub(held - held / 16).saturating_add(report_age)
        }
        None => 2 * state.settings().lease,
    }
}

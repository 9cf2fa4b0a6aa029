//! The state that all parts of the gateway share.

use std::collections::VecDeque;

use paddock_membership::{Event, Excerpt, GatewayProcess};
use paddock_types::Time;

use crate::{Output, Tuning};

/// Work that cannot end yet starts again after this many retry intervals.
const BACK_OFF_RETRIES: u32 = 4;

/// The time, the cluster's state and the queue of outputs.
#[derive(Debug)]
pub struct Context {
    pub me: GatewayProcess,
    pub now: Time,
    pub view: Excerpt,
    pub tuning: Tuning,
    /// The process is about to stop, so no background work is started.
    pub is_stopping: bool,
    pub out: VecDeque<Output>,
}

impl Context {
    pub fn new(me: GatewayProcess, view: Excerpt, tuning: Tuning) -> Self {
        Self { me, now: Time::ZERO, view, tuning, is_stopping: false, out: VecDeque::new() }
    }

    pub fn after_back_off(&self) -> Time {
        self.now + self.tuning.retry * BACK_OFF_RETRIES
    }

    pub fn propose(&mut self, event: Event) {
        self.out.push_back(Output::Propose(event));
    }
}

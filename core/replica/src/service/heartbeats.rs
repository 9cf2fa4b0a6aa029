//! Asks for the heartbeats that held requests wait for.
//!
//! A heartbeat wakes every voter, and a node may hasten only so many. When a wave begins or returns, dozens of drives send
//! their first query at once. So resyncs share their heartbeats, and leave the node's allowance to the guests.

use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::Time;
use paddock_wire::{Class, Request, RequestBody};

use crate::Output;
use crate::context::Context;

/// The least time from one heartbeat to the next, if no guest waits for that.
const BACKGROUND_GAP: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Heartbeats {
    asked_at: Option<Time>,
    is_answered: bool,
    due: Option<Time>,
}

impl Heartbeats {
    /// Sees to it that a heartbeat is sent at or after `since`.
    pub(super) fn want(&mut self, cx: &mut Context<impl BlockStore>, since: Time, request: &Request) {
        if self.is_answered || self.asked_at < Some(since) {
            let may_wait =
                request.class == Class::Background && matches!(request.body, RequestBody::Resync(_));
            let rested_at = self.asked_at.filter(|_| may_wait).map(|at| at + BACKGROUND_GAP);
            self.due = Some(rested_at.unwrap_or(cx.now));
            self.tick(cx);
        }
    }

    pub(super) fn heartbeat_answered(&mut self, sent: Time) {
        self.is_answered |= self.asked_at <= Some(sent);
    }

    pub(super) fn tick(&mut self, cx: &mut Context<impl BlockStore>) {
        if self.due.take_if(|at| *at <= cx.now).is_some() {
            (self.asked_at, self.is_answered) = (Some(cx.now), false);
            cx.out.push_back(Output::HeartbeatWanted);
        }
    }

    pub(super) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }
}

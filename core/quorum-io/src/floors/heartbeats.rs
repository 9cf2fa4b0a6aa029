//! Asks drives to say when the voters have heard how far they have come (floor rule).
//!
//! A busy gateway forgets its old writes as it makes new ones. A quiet one must ask, or writes of any age could keep their
//! disks from being sealed or detached once two drives have stopped.

use std::collections::BTreeSet;

use paddock_gateway_types::{Context, Output};
use paddock_types::{DriveId, Time};
use paddock_wire::{Class, Request, RequestBody, RequestId};

#[derive(Debug, Default)]
pub struct HeartbeatRequests {
    /// How often drives have been asked.
    round: u64,
    /// When and how to ask next, if no write comes first.
    next: Option<(Time, Class)>,
}

impl HeartbeatRequests {
    /// Puts off the next request by a lease, and returns the last round before this write.
    pub(crate) fn note_write(&mut self, cx: &Context) -> u64 {
        self.next = Some((cx.now + cx.view.settings().lease, Class::Background));
        self.round
    }

    /// All writes so far are from before this round.
    pub fn next_round(&mut self) -> u64 {
        self.round += 1;
        self.round
    }

    /// A background request hastens no heartbeat.
    pub fn ask(&mut self, cx: &mut Context, drives: &BTreeSet<DriveId>, class: Class) {
        let ask = RequestBody::AwaitHeartbeat { round: self.next_round() };
        // The tracker must not know these requests, or it would take a drive that holds one for slow.
        let request = Request { class, ..Request::of_gateway(RequestId(u64::MAX), &cx.view, ask) };
        cx.out.extend(drives.iter().map(|&to| Output::Request { to, request: request.clone() }));
    }

    /// Asks once a lease has passed without a write, and then in each lease until no drive is `unheard`.
    pub(crate) fn tick(&mut self, cx: &mut Context, unheard: impl FnOnce(&Context) -> BTreeSet<DriveId>) {
        let Some((_, class)) = self.next.take_if(|(at, _)| *at <= cx.now) else { return };
        let drives = unheard(cx);
        self.ask(cx, &drives, class);
        if drives.is_empty() {
            return;
        }
        // Under a long lease, a drive does not hold a request until its next heartbeat is due.
        self.next = Some((cx.now + cx.view.settings().lease, Class::Ordinary));
    }

    pub fn deadline(&self) -> Time {
        self.next.map_or(Time::NEVER, |(at, _)| at)
    }
}

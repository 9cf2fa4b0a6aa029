//! Asks drives to say when the voters have heard how far they have come (floor rule).
//!
//! A busy gateway forgets its old writes as it makes new ones. A quiet one must ask, or writes of any age could keep their
//! disks from being sealed or detached once two drives have stopped.

use std::collections::BTreeSet;
use std::sync::Arc;

use paddock_gateway_types::{Context, Output};
use paddock_membership::{Disk, Format};
use paddock_types::{DiskId, Time};
use paddock_wire::{Class, Request, RequestBody, RequestId};

use crate::quorum::floors::Floors;

impl Floors {
    /// Asks the drives that have unheard writes of these disks, and returns whether there are any. A background request
    /// hastens no heartbeat.
    pub fn ask_for_heartbeats<'a>(
        &mut self,
        cx: &mut Context,
        disks: impl IntoIterator<Item = &'a Disk>,
        class: Class,
    ) -> bool {
        let ask = RequestBody::AwaitHeartbeat { round: self.next_round() };
        // The tracker must not know these requests, or it would take a drive that holds one for slow.
        let request = Request { class, ..Request::new(RequestId(u64::MAX), &cx.view, ask) };
        let drives = BTreeSet::from_iter(disks.into_iter().flat_map(|it| self.unheard_drives(&cx.view, it)));
        cx.out.extend(drives.iter().map(|&to| Output::Request { to, request: request.clone() }));
        !drives.is_empty()
    }

    /// Asks once a lease has passed without a write, and then in each lease until enough drives have answered.
    pub fn ask_about_old_writes(&mut self, cx: &mut Context, disks: impl Iterator<Item = DiskId>) {
        let Some((_, class)) = self.next_ask.take_if(|(at, _)| *at <= cx.now) else { return };
        let view = Arc::clone(&cx.view);
        if view.format() < Format::THIRD
            || self.ask_for_heartbeats(cx, disks.filter_map(|id| view.disk(id)), class)
        {
            // Under a long lease, a drive does not hold a request until its next heartbeat is due.
            self.next_ask = Some((cx.now + view.settings().lease, Class::Ordinary));
        }
    }

    pub fn next_ask_at(&self) -> Time {
        self.next_ask.map_or(Time::NEVER, |(at, _)| at)
    }
}

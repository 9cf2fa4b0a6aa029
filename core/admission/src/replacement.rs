//! Lets a client replace a connection that this gateway has hung up on, without the voters.
//!
//! A new connection waits for its report, which shows that the gateway's view is recent. But the gateway hangs up on a
//! connection that overwrites another's data, and that must not stop a running guest while the voters are lost. The
//! replacement gets only what the client would have kept without the hang-up, and is fenced as that would have been.
//!
//! That holds only while no report of the key's absence can be on its way. So the gateway puts that report off for a moment.

use paddock_gateway_types::{ClientId, Context};
use paddock_membership::KeyState;
use paddock_types::Time;

use super::{Admissions, Connection};

/// How many times in a lease the wait for a replacement fits.
const WAITS_IN_A_LEASE: u32 = 5;

/// The connections of one key that may be replaced.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Replacements {
    count: usize,
    /// Until when the key counts as connected, even without a connection.
    awaited_until: Option<Time>,
}

impl Replacements {
    pub(super) fn take_one(&mut self) -> bool {
        let has_one = self.count > 0;
        self.count -= usize::from(has_one);
        has_one
    }

    pub(super) fn is_waiting(self) -> bool {
        self.awaited_until.is_some()
    }

    pub(super) fn stop_waiting(&mut self) {
        self.awaited_until = None;
    }
}

impl Admissions {
    /// Call this just before [`Self::disconnect`], if the gateway has hung up on a client that was still there.
    pub fn expect_replacement(&mut self, cx: &Context, id: ClientId) {
        let Some(&Connection { key, .. }) = self.connection(id).filter(|it| it.is_open()) else { return };
        let replacements = &mut self.clients.get_mut(&key).expect("a connection has a client").replacements;
        replacements.count += 1;
        replacements.awaited_until = Some(cx.now + cx.view.settings().lease / WAITS_IN_A_LEASE);
    }

    /// For a process that is about to end. Returns whether it has been waiting.
    pub fn stop_awaiting_replacements(&mut self) -> bool {
        let was_waiting = self.clients.values().any(|it| it.replacements.is_waiting());
        for client in self.clients.values_mut() {
            client.replacements.stop_waiting();
        }
        was_waiting
    }

    pub(super) fn awaits_replacement_until(&self, cx: &Context) -> Option<Time> {
        self.clients.values().filter_map(|it| it.replacements.awaited_until).filter(|&at| cx.now < at).min()
    }

    /// Forgets the replacements of each key whose absence may be reported from now on, or that has lost its record.
    pub(super) fn review_replacements(&mut self, cx: &Context) {
        let status = cx.view.export_status(&self.name, cx.me.gateway);
        for (&key, client) in &mut self.clients {
            let record = status.and_then(|it| it.record(key));
            let is_in_force =
                record.is_some_and(|it| it.state == KeyState::Connected && it.process() == Some(cx.me));
            let replacements = &mut client.replacements;
            replacements.awaited_until.take_if(|&mut at| at <= cx.now || cx.is_stopping || !is_in_force);
            let is_connected = self.connections.iter().any(|it| it.key == key && it.is_open());
            if !is_in_force || !(is_connected || replacements.is_waiting()) {
                replacements.count = 0;
            }
        }
    }
}

//! Asks for the heartbeats that held requests wait for, once for each peer, since each has its own allowance.

use std::collections::BTreeMap;

use paddock_store_api::BlockStore;
use paddock_types::{Peer, Time};
use paddock_wire::{Class, Request, RequestBody};

use crate::Output;
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct Heartbeats {
    /// When one was last asked for, by peer and by whether it may wait.
    asked_at: BTreeMap<(Peer, bool), Time>,
}

impl Heartbeats {
    /// Sees to it that a heartbeat is sent at or after `since`.
    pub(super) fn want(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        since: Time,
        peer: Peer,
        request: &Request,
    ) {
        let may_wait = request.class == Class::Background && matches!(request.body, RequestBody::Resync(_));
        if self.asked_at.get(&(peer, may_wait)).is_none_or(|&at| at < since) {
            self.asked_at.insert((peer, may_wait), cx.now);
            cx.out.push_back(Output::HeartbeatWanted { peer, may_wait });
        }
    }

    pub(super) fn heartbeat_answered(&mut self, sent: Time) {
        self.asked_at.retain(|_, at| sent < *at);
    }
}

//! Asks for the revert checks and heartbeats that held requests wait for, once for each peer, since each has its own allowance.

use std::collections::BTreeMap;

use paddock_store_api::BlockStore;
use paddock_types::{Answered, Hastened, Peer, Time};
use paddock_wire::{Class, Request, RequestBody};

use crate::Output;
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct Heartbeats {
    /// When each was last asked for.
    asked_at: BTreeMap<(Peer, Hastened), Time>,
    pub answered: Answered,
}

impl Heartbeats {
    /// Sees to it that what the request needs is sent at or after `since`.
    pub(super) fn want(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        since: Time,
        peer: Peer,
        request: &Request,
    ) {
        let kind = match request.body {
            RequestBody::AwaitHeartbeat { .. } => Hastened::Heartbeat,
            RequestBody::Resync(_) if request.class == Class::Background => Hastened::BackgroundCheck,
            _ => Hastened::Check,
        };
        if self.asked_at.get(&(peer, kind)).is_none_or(|&at| at < since) {
            self.asked_at.insert((peer, kind), cx.now);
            cx.out.push_back(Output::HeartbeatWanted { peer, kind });
        }
    }

    pub(super) fn heartbeat_answered(&mut self, answered: Answered) {
        self.answered = answered;
        self.asked_at.retain(|&(_, kind), at| answered.of(kind) < *at);
    }
}

//! Checks that no replica serves a request under a stale epoch (promise 3, fencing rule).

use std::collections::BTreeSet;

use paddock_types::Epoch;
use paddock_wire::{Reply, ReplyBody, RequestId};

use crate::host::{HostId, Link};

/// The requests that replicas may serve: those whose epoch was not stale when they arrived.
#[derive(Debug, Default)]
pub(crate) struct StaleRequestCheck {
    admissible: BTreeSet<(HostId, u64, RequestId, Epoch)>,
}

impl StaleRequestCheck {
    pub(crate) fn admit(&mut self, replica: HostId, link: Link, request: RequestId, epoch: Epoch) {
        self.admissible.insert((replica, link.number(), request, epoch));
    }

    /// Whether the reply is a refusal or an echo, which serve nothing, or answers an admissible request under that request's own epoch.
    pub(crate) fn allows(&self, replica: HostId, link: Link, reply: &Reply) -> bool {
        matches!(reply.body, ReplyBody::Refused(_) | ReplyBody::Echo)
            || self.admissible.contains(&(replica, link.number(), reply.id, reply.epoch))
    }
}
